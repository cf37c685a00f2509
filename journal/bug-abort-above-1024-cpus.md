# The program aborts on a kernel with over 1,024 possible CPUs

**Found by** a model-run review of the code. No such machine was available.

**Cause.** `sched_getaffinity` fails with `EINVAL` if the set is smaller than the kernel's, and `GetAvailableCoreCount` passed one `cpu_set_t`.

**Fix.** The set has 65,536 bits.

**Test.** `ResourceLimitsTest.CountsCoresOnAKernelWith2048PossibleCpus` imitates that error with a seccomp filter on one thread.
