sivf_add_module(rpc DEPENDS sivf_base sivf_proto Boost::headers OpenSSL::SSL)
