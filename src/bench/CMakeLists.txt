sivf_add_module(bench DEPENDS sivf_client)
