sivf_add_module(node DEPENDS sivf_api sivf_controller sivf_coordinator sivf_worker
                TEST_DEPENDS sivf_simulation)
