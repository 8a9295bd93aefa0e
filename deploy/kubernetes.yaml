# Needs Kubernetes 1.35 or newer, which labels each pod with its node's zone.
# Before applying:
#   lattice credentials credentials && kubectl create secret generic lattice-credentials --from-file=credentials
#   kubectl create secret generic lattice-archive --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
# After applying, once:
#   kubectl exec lattice-sequencer-0 -- /opt/lattice/lattice admin init
# For three sites, set the sequencers' replicas to 6 or 9, and pass that number to init as --sequencers (docs/operators/runbook.md#three-sites).
# Applying a change restarts only the archivers. deploy/kubernetes-restart.sh then restarts the pods in the runbook's order.
apiVersion: v1
kind: ConfigMap
metadata:
  name: lattice
data:
  LATTICE_BIND: 0.0.0.0
  LATTICE_CREDENTIALS: /credentials
  LATTICE_COORDINATORS: lattice-coordinator-0.lattice-coordinator:7200,lattice-coordinator-1.lattice-coordinator:7200,lattice-coordinator-2.lattice-coordinator:7200
  LATTICE_JWKS_URL: https://login.example.com/.well-known/jwks.json
  LATTICE_JWT_ISSUER: https://login.example.com
  LATTICE_GATEWAY_URLS: https://lattice.example.com
---
apiVersion: v1
kind: Service
metadata:
  name: lattice-coordinator
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: lattice-coordinator}
  ports: [{port: 7200}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lattice-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lattice-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lattice-coordinator
spec:
  replicas: 3
  serviceName: lattice-coordinator
  # Pods start together, because none is ready without a quorum. A rolling update would then not wait for a missing one.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lattice-coordinator}
  template:
    metadata:
      labels: {app: lattice-coordinator}
    spec:
      # Service variables would start with LATTICE_, which the program reads as options.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: lattice-coordinator}
      containers:
        - name: coordinator
          image: lattice:0.5.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args: [coordinator, --data-dir=/data, "--address=$(POD_NAME).lattice-coordinator:7200"]
          envFrom: [{configMapRef: {name: lattice}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          readinessProbe: {httpGet: {path: /readyz, port: 9090}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: 9090}, initialDelaySeconds: 30, timeoutSeconds: 5}
          resources:
            requests: {cpu: 250m, memory: 1Gi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: credentials, secret: {secretName: lattice-credentials}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 2Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: lattice-sequencer
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: lattice-sequencer}
  ports: [{port: 7100}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lattice-sequencer
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lattice-sequencer}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lattice-sequencer
spec:
  replicas: 3
  serviceName: lattice-sequencer
  # Pods start together, because none is ready without a quorum. A rolling update would then not wait for a missing one.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lattice-sequencer}
  template:
    metadata:
      labels: {app: lattice-sequencer}
    spec:
      # Service variables would start with LATTICE_, which the program reads as options.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: lattice-sequencer}
      containers:
        - name: sequencer
          image: lattice:0.5.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args: [sequencer, --data-dir=/data, "--id=$(POD_NAME)", "--advertise=$(POD_NAME).lattice-sequencer", "--zone=$(ZONE)"]
          envFrom: [{configMapRef: {name: lattice}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          readinessProbe: {httpGet: {path: /readyz, port: 9090}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: 9090}, initialDelaySeconds: 30, timeoutSeconds: 5}
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: credentials, secret: {secretName: lattice-credentials}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: lattice-gateway
spec:
  clusterIP: None
  # HAProxy judges readiness itself, and sends the messages of an HTTP stream to a gateway that is not ready.
  publishNotReadyAddresses: true
  selector: {app: lattice-gateway}
  ports: [{port: 8080}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lattice-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lattice-gateway}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lattice-gateway
spec:
  replicas: 3
  serviceName: lattice-gateway
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lattice-gateway}
  template:
    metadata:
      labels: {app: lattice-gateway}
    spec:
      # Service variables would start with LATTICE_, which the program reads as options.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: lattice-gateway}
      containers:
        - name: gateway
          image: lattice:0.5.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args: [gateway, "--id=$(POD_NAME)", "--zone=$(ZONE)", "--advertise-url=$(LATTICE_GATEWAY_URLS)/?route=$(POD_NAME)", "--sequencers=lattice-sequencer-0.lattice-sequencer:7100,lattice-sequencer-1.lattice-sequencer:7100,lattice-sequencer-2.lattice-sequencer:7100"]
          envFrom: [{configMapRef: {name: lattice}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          readinessProbe: {httpGet: {path: /readyz, port: 9090}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: 9090}, initialDelaySeconds: 30, timeoutSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: lattice-credentials}}
---
# A Service alone would ignore ?route=. This is haproxy.cfg with the pods as its servers: list each in both backends.
apiVersion: v1
kind: ConfigMap
metadata:
  name: lattice-haproxy
data:
  haproxy.cfg: |
    global
        maxconn 20000

    resolvers cluster
        parse-resolv-conf

    global
        # Each open document is one HTTP/2 stream, and a browser has one connection. The default is 100.
        tune.h2.max-concurrent-streams 1000

    defaults
        mode http
        timeout connect 1s
        timeout http-request 10s
        timeout client 130s
        timeout server 130s
        option http-no-delay
        option forwardfor
        retry-on conn-failure
        option redispatch 1

    frontend lattice
        bind :8000
        http-request return status 404 if { path /metrics }
        use_backend lattice_any_gateway if { nbsrv(lattice_ready_gateways) eq 0 }
        default_backend lattice_ready_gateways

    backend lattice_ready_gateways
        balance leastconn
        use-server %[url_param(route),url_dec] if { url_param(route) -m found }
        force-persist if { path /v1/stream-messages }
        option httpchk GET /readyz
        timeout check 400ms
        default-server check inter 250ms fall 2 rise 4
        server lattice-gateway-0 "lattice-gateway-0.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none
        server lattice-gateway-1 "lattice-gateway-1.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none
        server lattice-gateway-2 "lattice-gateway-2.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none

    backend lattice_any_gateway
        balance roundrobin
        use-server %[url_param(route),url_dec] if { url_param(route) -m found } { path /v1/stream-messages }
        server lattice-gateway-0 "lattice-gateway-0.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none
        server lattice-gateway-1 "lattice-gateway-1.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none
        server lattice-gateway-2 "lattice-gateway-2.lattice-gateway.${NAMESPACE}.svc.cluster.local:8080" resolvers cluster init-addr none
---
# Point the ingress at this Service.
apiVersion: v1
kind: Service
metadata:
  name: lattice
spec:
  selector: {app: lattice-haproxy}
  ports: [{port: 8000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lattice-haproxy
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lattice-haproxy}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lattice-haproxy
spec:
  replicas: 3
  selector:
    matchLabels: {app: lattice-haproxy}
  template:
    metadata:
      labels: {app: lattice-haproxy}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 99, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: lattice-haproxy}
      containers:
        - name: haproxy
          image: haproxy:3.2
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          readinessProbe: {tcpSocket: {port: 8000}, periodSeconds: 2}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: configuration, mountPath: /usr/local/etc/haproxy, readOnly: true}
      volumes:
        - {name: configuration, configMap: {name: lattice-haproxy}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lattice-archiver
spec:
  # One writes, and the other is on standby.
  replicas: 2
  selector:
    matchLabels: {app: lattice-archiver}
  template:
    metadata:
      labels: {app: lattice-archiver}
    spec:
      # Service variables would start with LATTICE_, which the program reads as options.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: lattice-archiver}
      containers:
        - name: archiver
          image: lattice:0.5.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          args: [archiver, "--destination=s3://lattice-archive/production?region=eu-central-1"]
          envFrom: [{configMapRef: {name: lattice}}, {secretRef: {name: lattice-archive}}]
          readinessProbe: {httpGet: {path: /readyz, port: 9090}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: 9090}, initialDelaySeconds: 30, timeoutSeconds: 5}
          resources:
            requests: {cpu: 500m, memory: 1536Mi}
            limits: {memory: 1536Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: lattice-credentials}}
