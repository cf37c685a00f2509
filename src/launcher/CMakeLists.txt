sivf_add_module(launcher DEPENDS sivf_cluster TEST_DEPENDS sivf_simulation)
target_compile_definitions(launcher_test PRIVATE
  SIVF_BUILD_DIRECTORY="${PROJECT_BINARY_DIR}")
