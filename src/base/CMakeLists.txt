sivf_add_module(base DEPENDS abseil OpenSSL::Crypto TEST_DEPENDS sivf_simulation)
set_source_files_properties(logging.cc PROPERTIES
  COMPILE_DEFINITIONS "SPDLOG_FMT_EXTERNAL;FMT_HEADER_ONLY")

# absl::Status::UnrefNonInlined
set(status_release_symbol _ZN4absl7debian36Status15UnrefNonInlinedEm)
set_source_files_properties(status_tsan_wrapper.cc PROPERTIES
  COMPILE_DEFINITIONS SIVF_STATUS_RELEASE_SYMBOL="${status_release_symbol}")
if(SIVF_SANITIZERS STREQUAL "thread")
  target_link_options(sivf_base INTERFACE LINKER:--wrap=${status_release_symbol})
endif()
