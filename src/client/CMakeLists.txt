sivf_add_module(client DEPENDS sivf_api sivf_formats sivf_rpc sivf_worker Boost::json
                TEST_DEPENDS sivf_simulation)
