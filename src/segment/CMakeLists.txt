sivf_add_module(segment DEPENDS sivf_attributes sivf_codec sivf_routing
                TEST_DEPENDS sivf_datasets sivf_probing sivf_simulation)
