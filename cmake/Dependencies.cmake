# Libraries are linked statically, so that the binary depends on glibc alone.

set(Boost_USE_STATIC_LIBS ON)
set(OPENSSL_USE_STATIC_LIBS ON)
set(Protobuf_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(GTest REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
find_package(benchmark REQUIRED)
find_package(rapidcheck REQUIRED)
find_library(NGHTTP2_ARCHIVE libnghttp2.a REQUIRED)

# Debian's CMake package of Abseil describes only the shared libraries.
find_library(abseil_status_archive libabsl_status.a REQUIRED)
cmake_path(GET abseil_status_archive PARENT_PATH abseil_directory)
file(GLOB abseil_archives ${abseil_directory}/libabsl_*.a)
add_library(abseil INTERFACE)
target_link_libraries(abseil INTERFACE ${abseil_archives} Threads::Threads)
