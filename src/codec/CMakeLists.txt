sivf_add_module(codec DEPENDS sivf_kernels)
# The functions that pass 64-byte vectors by value are always inlined.
target_compile_options(sivf_codec PRIVATE -Wno-psabi)
