sivf_add_module(base DEPENDS abseil OpenSSL::Crypto TEST_DEPENDS sivf_simulation)
set_source_files_properties(logging.cc PROPERTIES
  COMPILE_DEFINITIONS "SPDLOG_FMT_EXTERNAL;FMT_HEADER_ONLY")
