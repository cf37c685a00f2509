# Nodes died of SIGILL on a CPU with AVX2 but without F16C

**Found by** a model-run check of the assumptions about dependencies. It takes a hypervisor that masks only that flag.

**Cause.** The AVX2 kernels convert float16 with F16C, which the detection did not test.

**Fix.** Such a CPU gets the scalar kernels.

**Test.** `test_avx2_kernels_require_f16c`, under QEMU.
