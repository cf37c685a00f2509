sivf_add_module(fitting DEPENDS sivf_formats sivf_probing)

add_executable(fit_hit_network main.cc)
target_link_libraries(fit_hit_network PRIVATE sivf_fitting)
