sivf_add_module(routing DEPENDS sivf_codec OpenSSL::Crypto)
