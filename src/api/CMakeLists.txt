sivf_add_module(api DEPENDS sivf_coordinator Boost::json)
