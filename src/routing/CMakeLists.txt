sivf_add_module(routing DEPENDS sivf_kernels OpenSSL::Crypto)
