# The default tuning of x86-64-v2 splits each unaligned 32-byte access in two.
add_compile_options(-mtune=generic)
sivf_add_module(kernels DEPENDS sivf_base)
