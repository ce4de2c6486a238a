# The nodes of one site, each on a machine of its own. Apply a copy for each site, in its own
# namespace or cluster. First give it what `edgeward init` or `edgeward cluster invite` printed:
#
#   kubectl create secret generic edgeward-join --from-literal=EDGEWARD_SITE=paris \
#     --from-literal=EDGEWARD_JOIN=HOST:7403 --from-literal=EDGEWARD_JOIN_TOKEN=TOKEN
#
# This file has NOT been run under Kubernetes. docs/running/install.md says what was checked instead.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: edgeward
spec:
  serviceName: edgeward
  replicas: 1
  # A founding node is not ready until others have joined, so none may wait for another.
  podManagementPolicy: Parallel
  # Kubernetes cannot see the other sites. Restart one node at a time, as docs/running/upgrade.md says.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: edgeward }
  template:
    metadata:
      labels: { app: edgeward }
    spec:
      # A node's address must stay the same, and other sites must reach it. So it uses that of its
      # machine, to which its local volumes tie it.
      hostNetwork: true
      # Without this, such a pod cannot resolve the cluster's services.
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: { edgeward/site: paris }
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A stopping node hands off for 20 s at most, and then lets its clients finish.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        # The default changes every file at each start.
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: node
          image: edgeward:0.1.0
          args: [node]
          envFrom:
            # Only a node's first start reads it, so it can be deleted afterwards.
            - secretRef: { name: edgeward-join, optional: true }
          env:
            - name: EDGEWARD_ADVERTISE
              valueFrom: { fieldRef: { fieldPath: status.hostIP } }
            # Unlike the machine's name in Kubernetes, its address is unique across sites.
            - { name: EDGEWARD_HOST, value: "$(EDGEWARD_ADVERTISE)" }
            - { name: EDGEWARD_METRICS_ADDRESS, value: "$(EDGEWARD_ADVERTISE):7402" }
            - { name: EDGEWARD_DATA, value: /var/lib/edgeward }
            - { name: EDGEWARD_SECRETS, value: /var/lib/edgeward-secrets }
            - { name: EDGEWARD_LOG_JSON, value: "true" }
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: peers, containerPort: 7401 }
            - { name: metrics, containerPort: 7402 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
          resources:
            requests: { cpu: "2", memory: 2Gi }
            # The node takes this as its memory budget.
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/edgeward }
            - { name: secrets, mountPath: /var/lib/edgeward-secrets }
            - { name: shm, mountPath: /dev/shm }
            - { name: host, mountPath: /var/tmp }
      volumes:
        # The node's seal must outlast the pod, or a restart beside a dead node has to wait.
        - { name: shm, hostPath: { path: /dev/shm, type: Directory } }
        # Its counterfoil must outlast a reboot, or a volume that is put back can lose writes.
        - { name: host, hostPath: { path: /var/tmp, type: Directory } }
  # Name a class of local volumes, with volumeBindingMode: WaitForFirstConsumer.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        storageClassName: local-storage
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
    - metadata: { name: secrets }
      spec:
        storageClassName: local-storage
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 16Mi } }
---
# A drain evicts one of this site's nodes at a time. Drain one site at a time too.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: edgeward
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: edgeward }
