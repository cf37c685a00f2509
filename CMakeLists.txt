cmake_minimum_required(VERSION 3.25)
project(sivf VERSION 0.5.0 LANGUAGES CXX)

include(cmake/Compiler.cmake)
include(cmake/Dependencies.cmake)
include(cmake/PrecompiledHeaders.cmake)
include(cmake/Module.cmake)
enable_testing()

add_subdirectory(proto)

# A module may depend only on modules that precede it in this list.
foreach(module IN ITEMS
    base kernels codec datasets formats attributes routing probing fitting tail segment rpc grpc cluster launcher simulation
    quarantine log metadata service worker controller coordinator api node client bench cli)
  add_subdirectory(src/${module})
endforeach()
