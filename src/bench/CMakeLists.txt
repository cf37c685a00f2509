sivf_add_module(bench DEPENDS sivf_client sivf_datasets
                TEST_DEPENDS sivf_segment sivf_simulation sivf_tail GTest::gmock)
