sivf_add_module(grpc DEPENDS sivf_formats sivf_proto ${NGHTTP2_ARCHIVE})
