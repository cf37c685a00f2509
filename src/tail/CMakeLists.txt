sivf_add_module(tail DEPENDS sivf_kernels)
