sivf_add_module(cluster DEPENDS sivf_rpc Boost::json TEST_DEPENDS sivf_simulation)
