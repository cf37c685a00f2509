# A cluster in the namespace `sivf`; see docs/containers.md.
apiVersion: v1
kind: Service
metadata: {name: sivf, namespace: sivf}
spec:
  selector: {app.kubernetes.io/name: sivf}
  ports:
    - {name: api, port: 7400}
---
apiVersion: v1
kind: Service
metadata: {name: peers, namespace: sivf}
spec:
  clusterIP: None
  # A pod becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: sivf}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: sivf, namespace: sivf}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: sivf}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: sivf, namespace: sivf}
spec:
  replicas: 3
  serviceName: peers
  # The first pod cannot become ready alone.
  podManagementPolicy: Parallel
  # With that policy, RollingUpdate stops a pod although one with a lower ordinal is down, and it
  # ignores the disruption budget.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: sivf}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sivf}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: sivf}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: sivf}
      containers:
        - name: node
          image: &image sivf:0.5.0
          command:
            - sivf
            - serve
            - --node-id=$(POD_NAME)
            - --advertised-host=$(POD_NAME).peers.sivf.svc
            # The value may be empty, so it is a separate argument.
            - --zone
            - $(ZONE)
            - --data-dir=/var/lib/sivf/node
            - --credentials-dir=/etc/sivf/credentials
            - --http-address=0.0.0.0:7400
            - --rpc-address=0.0.0.0:7401
            - --etcd-endpoints=https://sivf-0.peers.sivf.svc:7402,https://sivf-1.peers.sivf.svc:7402,https://sivf-2.peers.sivf.svc:7402
          env:
            - &pod_name
              name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          ports:
            - {name: api, containerPort: 7400}
          # The disruption budget permits no eviction while this fails on another pod.
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          # This does not depend on other pods, so an outage restarts no healthy one.
          livenessProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext: &container_security
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &volume_mounts
            - {name: data, mountPath: /var/lib/sivf}
            - {name: credentials, mountPath: /etc/sivf/credentials, readOnly: true}
        # The node's readiness covers this member, and `sivf etcd` restarts it.
        - name: etcd
          image: *image
          command:
            - sh
            - -c
            - |
              case $POD_NAME in
                sivf-[012])
                  exec sivf etcd --name="$POD_NAME" --data-dir=/var/lib/sivf/etcd \
                    --credentials-dir=/etc/sivf/credentials --listen-host=0.0.0.0 \
                    --members=sivf-0=sivf-0.peers.sivf.svc:7402,sivf-1=sivf-1.peers.sivf.svc:7402,sivf-2=sivf-2.peers.sivf.svc:7402
              esac
              # Only the first three pods have a member.
              trap exit TERM
              sleep infinity &
              wait
          env: [*pod_name]
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          securityContext: *container_security
          volumeMounts: *volume_mounts
      volumes:
        - name: credentials
          secret: {secretName: sivf-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
