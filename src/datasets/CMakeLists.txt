sivf_add_module(datasets DEPENDS sivf_kernels)
