include(GoogleTest)

add_custom_target(fuzzers)

# Defines the targets of the current directory and its subdirectories from their
# file names:
#   *_test.cc       the GoogleTest program <name>_test
#   *_benchmark.cc  one program each, linked with Google Benchmark
#   *_fuzzer.cc     one program each, linked with libFuzzer if SIVF_FUZZERS is on
#   main.cc         left to the caller
#   other *.cc      the library sivf_<name>
function(sivf_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE benchmark_sources CONFIGURE_DEPENDS *_benchmark.cc)
  file(GLOB_RECURSE fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzzer|/main)\\.cc$")

  add_library(sivf_${name} STATIC ${sources})
  set_target_properties(sivf_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(sivf_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(sivf_${name} PUBLIC ${argument_DEPENDS})
  target_precompile_headers(sivf_${name} REUSE_FROM library_headers)

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE sivf_${name}
      ${argument_TEST_DEPENDS} GTest::gmock GTest::gtest_main rapidcheck)
    target_precompile_headers(${name}_test REUSE_FROM test_headers)
    # Only a hang should reach these. A simulation takes up to 450 s under ASan.
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 300
                         PROPERTIES TIMEOUT 2400 LABELS ${name})
  endif()

  foreach(source IN LISTS benchmark_sources)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE sivf_${name}
      ${argument_TEST_DEPENDS} benchmark::benchmark)
  endforeach()

  foreach(source IN LISTS fuzzer_sources)
    cmake_path(GET source STEM program)
    if(SIVF_FUZZERS)
      add_executable(${program} ${source})
      set_target_properties(${program} PROPERTIES
        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
      target_link_options(${program} PRIVATE -fsanitize=fuzzer)
    else()
      # Compiled only for clang-tidy.
      add_library(${program} OBJECT EXCLUDE_FROM_ALL ${source})
    endif()
    add_dependencies(fuzzers ${program})
    target_link_libraries(${program} PRIVATE sivf_${name}
      ${argument_TEST_DEPENDS} GTest::gmock)
  endforeach()
endfunction()
