add_compile_options(-mtune=generic) # As in kernels/CMakeLists.txt.
sivf_add_module(probing DEPENDS sivf_routing)
