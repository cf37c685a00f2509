sivf_add_module(kernels DEPENDS sivf_base)
