sivf_add_module(cli DEPENDS sivf_bench sivf_launcher sivf_node)

add_executable(sivf main.cc)
set_target_properties(sivf PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(sivf PRIVATE SIVF_VERSION="${PROJECT_VERSION}")
target_link_libraries(sivf PRIVATE sivf_cli)

# Sanitizers replace the allocator themselves.
if(NOT SIVF_SANITIZERS)
  find_library(jemalloc_archive libjemalloc_pic.a REQUIRED)
  target_link_libraries(sivf PRIVATE ${jemalloc_archive})
  target_link_options(sivf PRIVATE LINKER:--undefined=malloc)
endif()
