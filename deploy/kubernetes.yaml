# A cluster of three nodes. docs/containers.md says how to start and upgrade it.
apiVersion: v1
kind: Service
metadata:
  name: baton
spec:
  clusterIP: None
  # A node is not ready until it has found its peers by these names.
  publishNotReadyAddresses: true
  selector: {app: baton}
  ports:
    - {name: kafka, port: 9092}
    - {name: peer, port: 9192}
    - {name: admin, port: 9292}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: baton
spec:
  serviceName: baton
  replicas: 3
  # A pod's ordinal is its node id, which no linked cluster may share.
  ordinals: {start: 1001}
  # No node is ready before a majority runs, so starting them in turn would never end.
  podManagementPolicy: Parallel
  # `baton upgrade run` deletes each pod once that is safe.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: baton}
  template:
    metadata:
      labels: {app: baton}
    spec:
      # On SIGTERM a node first hands its work to others, for up to 25 s.
      terminationGracePeriodSeconds: 40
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
                matchLabels: {app: baton}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton}
      containers:
        - name: baton
          image: baton
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: "metadata.name"}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: "metadata.namespace"}}}
            - {name: DOMAIN, value: "baton.$(NAMESPACE).svc"}
            - {name: BATON_JAVA_OPTS, value: "-Xms4g -Xmx4g -XX:+AlwaysPreTouch"}
            - {name: BATON_CFG_CLUSTER, value: "main"}
            - {name: BATON_CFG_DATA_DIR, value: "/var/lib/baton"}
            - {name: BATON_CFG_NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: BATON_CFG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: BATON_CFG_SEEDS, value: "baton-1001.$(DOMAIN):9192,baton-1002.$(DOMAIN):9192,baton-1003.$(DOMAIN):9192"}
            - {name: BATON_CFG_KAFKA_LISTEN, value: "0.0.0.0:9092"}
            - {name: BATON_CFG_PEER_LISTEN, value: "0.0.0.0:9192"}
            - {name: BATON_CFG_ADMIN_LISTEN, value: "0.0.0.0:9292"}
            - {name: BATON_CFG_KAFKA_ADVERTISE, value: "$(POD).$(DOMAIN):9092"}
            - {name: BATON_CFG_PEER_ADVERTISE, value: "$(POD).$(DOMAIN):9192"}
            - {name: BATON_CFG_ADMIN_ADVERTISE, value: "$(POD).$(DOMAIN):9292"}
            - {name: BATON_CFG_KAFKA_SASL, value: "SCRAM-SHA-256,SCRAM-SHA-512"}
            - {name: BATON_CFG_SECRET_FILE, value: "/etc/baton/secret"}
            - {name: BATON_CFG_OPERATORS_FILE, value: "/etc/baton/operators"}
            - {name: BATON_CFG_TLS_CERT_FILE, value: "/etc/baton/node.pem"}
            - {name: BATON_CFG_TLS_KEY_FILE, value: "/etc/baton/node.key"}
            - {name: BATON_CFG_TLS_CA_FILE, value: "/etc/baton/ca.pem"}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peer, containerPort: 9192}
            - {name: admin, containerPort: 9292}
          # No limit on CPU: a throttled node makes every write wait.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # The admin port opens once the journal is replayed.
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 12
            periodSeconds: 20
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            periodSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/baton}
            - {name: secrets, mountPath: /etc/baton, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: baton, defaultMode: 0440}
        # A node unpacks its native libraries here.
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
