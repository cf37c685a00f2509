sivf_add_module(probing DEPENDS sivf_routing)
