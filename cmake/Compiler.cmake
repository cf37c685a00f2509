set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG -gline-tables-only")

# Without contraction, floating-point results are equal on every instruction
# set. Kernels request fused multiply-add explicitly.
add_compile_options(-march=x86-64-v2 -ffp-contract=off -fno-math-errno)
# The default tuning of x86-64-v2 splits each unaligned 32-byte access in two.
add_compile_options(-mtune=generic)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -Wno-missing-designated-field-initializers)
add_link_options(-fuse-ld=lld-19)

set(SIVF_SANITIZERS "" CACHE STRING "Value of -fsanitize; empty for none")
option(SIVF_FUZZERS "Build the libFuzzer targets; requires a sanitizer")
if(SIVF_SANITIZERS)
  add_compile_options(-fsanitize=${SIVF_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # Instrumentation prevents the vectorization that `#pragma clang loop` requests.
  add_compile_options(-Wno-pass-failed)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${SIVF_SANITIZERS})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

# The fuzz targets share the objects of the AddressSanitizer build. Edge
# counters are cheap enough for its other tests; comparison tracing is not.
if(SIVF_FUZZERS)
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

# All checkouts share ccache's directory: paths below the checkout are hashed as
# relative ones, and a precompiled header is represented by its .sum file.
find_program(CCACHE ccache REQUIRED)
set(CMAKE_CXX_COMPILER_LAUNCHER env
  CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 CCACHE_DEPEND=1
  CCACHE_PCH_EXTSUM=1 CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE})
add_compile_options(-fdebug-compilation-dir=.)
