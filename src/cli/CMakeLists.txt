sivf_add_module(cli DEPENDS sivf_bench sivf_node)
