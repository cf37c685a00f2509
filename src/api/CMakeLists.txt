sivf_add_module(api DEPENDS sivf_coordinator sivf_formats sivf_rpc Boost::json)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
file(READ openapi.json openapi_document)
configure_file(openapi_document.cc.in openapi_document.cc @ONLY)
target_sources(sivf_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/openapi_document.cc)
