sivf_add_module(formats DEPENDS sivf_kernels)
