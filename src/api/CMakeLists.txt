sivf_add_module(api DEPENDS sivf_coordinator sivf_formats sivf_rpc Boost::json)
