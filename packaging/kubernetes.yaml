# Three coordinators and three nodes, for Kubernetes 1.30 or later. docs/operations.md has the steps.

apiVersion: v1
kind: ConfigMap
metadata: { name: leasehold }
data:
  LEASEHOLD_BUCKET: s3://leasehold/production
  LEASEHOLD_BASE_DOMAIN: workers.example.com
  LEASEHOLD_LOG_FORMAT: json
  LEASEHOLD_PEER_LISTEN: 0.0.0.0:7000
  LEASEHOLD_ADMIN_LISTEN: 0.0.0.0:8788
  LEASEHOLD_COORDINATOR_ADMIN_LISTEN: 0.0.0.0:8788
---
# Gives each coordinator an address that outlives its pod. A new leader knows by it that the old one has stopped.
apiVersion: v1
kind: Service
metadata: { name: leasehold-coordinator }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: leasehold-coordinator }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: leasehold-coordinator }
spec:
  replicas: 3
  serviceName: leasehold-coordinator
  podManagementPolicy: Parallel
  selector: &coordinators { matchLabels: { app: leasehold-coordinator } }
  template:
    metadata: { labels: { app: leasehold-coordinator } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      topologySpreadConstraints:
        - { topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: *coordinators }
      containers:
        - name: coordinator
          image: registry.example.com/leasehold
          args: [coordinator, --peer-advertise, $(POD).leasehold-coordinator]
          env: [{ name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }]
          envFrom: [{ configMapRef: { name: leasehold } }, { secretRef: { name: leasehold } }]
          readinessProbe: { httpGet: { path: /ready, port: 8788 }, periodSeconds: 2 }
          resources: { requests: { cpu: 1, memory: 1Gi } }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
---
# A node keeps no data, but the cluster knows it by its name when it returns.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: leasehold-node }
spec:
  replicas: 3
  serviceName: leasehold-admin
  podManagementPolicy: Parallel
  selector: &nodes { matchLabels: { app: leasehold-node } }
  template:
    metadata: { labels: { app: leasehold-node } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Time for a drain.
      terminationGracePeriodSeconds: 150
      topologySpreadConstraints:
        - { topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: *nodes }
      volumes: [{ name: data, emptyDir: {} }, { name: cache, emptyDir: {} }]
      containers:
        - name: node
          image: registry.example.com/leasehold
          args: [node, --peer-advertise, $(POD_IP)]
          env: [{ name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }]
          envFrom: [{ configMapRef: { name: leasehold } }, { secretRef: { name: leasehold } }]
          volumeMounts: [{ name: data, mountPath: /var/lib/leasehold }, { name: cache, mountPath: /var/cache/leasehold }]
          readinessProbe: { httpGet: { path: /ready, port: 8788 }, periodSeconds: 2 }
          resources: { limits: { cpu: 4, memory: 16Gi } }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            # The default profiles forbid the user namespaces in which the node confines tenants' code.
            seccompProfile: { type: Unconfined }
            appArmorProfile: { type: Unconfined }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: leasehold }
spec:
  maxUnavailable: 1
  selector: { matchExpressions: [{ key: app, operator: In, values: [leasehold-node, leasehold-coordinator] }] }
---
apiVersion: v1
kind: Service
metadata: { name: leasehold }
spec:
  type: LoadBalancer
  # Keeps clients' addresses.
  externalTrafficPolicy: Local
  selector: { app: leasehold-node }
  ports: [{ name: http, port: 80, targetPort: 8787 }]
---
apiVersion: v1
kind: Service
metadata: { name: leasehold-admin }
spec:
  selector: { app: leasehold-node }
  ports: [{ name: admin, port: 8788 }]
