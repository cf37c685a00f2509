sivf_add_module(api DEPENDS sivf_service sivf_cluster sivf_metadata sivf_formats sivf_grpc sivf_rpc Boost::json)

# Lists each static file's path and contents for static_files.cc.
file(GLOB paths CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     openapi.json dashboard/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
foreach(path IN LISTS paths)
  file(READ ${path} contents)
  string(APPEND static_files "{\"${path}\", R\"sivf(${contents})sivf\"},\n")
endforeach()
file(CONFIGURE OUTPUT static_files.inc CONTENT "@static_files@" @ONLY)
target_include_directories(sivf_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
