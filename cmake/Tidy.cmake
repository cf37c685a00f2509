# The target `tidy` runs clang-tidy on every C++ source file of the modules.
# Each check depends on the file's object, so it repeats exactly when the file,
# a header that it includes, its flags or .clang-tidy change.

function(sivf_add_tidy_check target source)
  cmake_path(GET source FILENAME file_name)
  set(stamp ${PROJECT_BINARY_DIR}/tidy/${target}-${file_name}.passed)
  add_custom_command(OUTPUT ${stamp}
    COMMAND clang-tidy-19 --quiet -p ${PROJECT_BINARY_DIR}
            --extra-arg=-fno-caret-diagnostics ${source}
    COMMAND ${CMAKE_COMMAND} -E touch ${stamp}
    DEPENDS ${PROJECT_SOURCE_DIR}/.clang-tidy
            "$<FILTER:$<TARGET_OBJECTS:${target}>,INCLUDE,/${file_name}>"
    COMMENT "clang-tidy ${source}"
    VERBATIM)
  target_sources(tidy PRIVATE ${stamp})
endfunction()

add_custom_target(tidy)
get_directory_property(module_directories SUBDIRECTORIES)
list(FILTER module_directories EXCLUDE REGEX "/proto$")
foreach(directory IN LISTS module_directories)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "\\.cc$")
    foreach(source IN LISTS sources)
      cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${directory})
      sivf_add_tidy_check(${target} ${source})
    endforeach()
  endforeach()
endforeach()
