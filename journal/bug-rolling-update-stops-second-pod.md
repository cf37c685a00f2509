# A rolling update of the StatefulSet could stop a second pod

**Found by** reading `updateStatefulSet` in Kubernetes' `pkg/controller/statefulset/stateful_set_control.go`. It was not reproduced, since no Kubernetes has run the manifest.

**Cause.** With `podManagementPolicy: Parallel`, the controller deletes the outdated pod with the highest ordinal and waits only for higher ones. If `sivf-0` is down,
a change of the template stops `sivf-2`, and with it two of three log replicas and etcd members. A disruption budget limits only evictions.

**Fix.** `updateStrategy: OnDelete`, and a documented loop that waits for `sivf ready` on all pods. `OrderedReady` would wait for every pod, but the first cannot become ready alone.

**Test.** None can run Kubernetes' controller. `test_kubernetes_manifest.py` restarts the pods in turn, as the loop does.
