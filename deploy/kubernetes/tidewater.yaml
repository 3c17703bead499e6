# Five workers and a gateway. It needs the image from deploy/Dockerfile, and a Secret with the files from
# `tidewater credentials new`. Nothing here founds the cluster, which you do once, by hand. See docs/operations/deploying.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidewater
data:
  tidewater.toml: |
    cluster = ["tidewater-0.tidewater:7440", "tidewater-1.tidewater:7440", "tidewater-2.tidewater:7440"]
    credentials = "/etc/tidewater/keys"
    log-format = "json"
    # allow-path = ["s3://your-bucket/scans"]

    [node]
    data = "/var/lib/tidewater"
    runtime-dir = "/run/tidewater"
    listen = "0.0.0.0:7440"
    health = "0.0.0.0:7443"
    # The workers through which the others join. Keep this list as it is when replicas are added.
    peers = ["tidewater-0.tidewater:7440", "tidewater-1.tidewater:7440", "tidewater-2.tidewater:7440"]
    grace = "50s"

    [serve]
    flight = "0.0.0.0:7441"
    http = "0.0.0.0:7442"
---
# This gives each worker a host name that outlasts its pod.
apiVersion: v1
kind: Service
metadata:
  name: tidewater
spec:
  clusterIP: None
  # Workers become ready by finding each other.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: worker}
  ports:
    - {name: worker, port: 7440}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
spec:
  serviceName: tidewater
  # Five workers survive the replacement of one pod while another is down. Three do not.
  replicas: 5
  # No worker is ready until a majority runs. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: worker}
    spec:
      # A worker that crashes must be restarted, to report which tasks it was running.
      restartPolicy: Always
      # This must be longer than `grace`.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7440
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: worker}
      containers:
        - name: worker
          image: tidewater:0.4.1
          args: [node, --config=/etc/tidewater/settings/tidewater.toml, "--advertise=$(POD_NAME).tidewater:7440"]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Two replicas of a file never share a machine.
            - name: TIDEWATER_FAILURE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # A worker keeps within its cap, so the limit needs no margin.
            - name: TIDEWATER_MEMORY
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
            - name: TIDEWATER_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
          # This holds S3's AWS_* variables.
          envFrom:
            - secretRef: {name: tidewater-s3, optional: true}
          # A limit on the processor would throttle heartbeats along with tasks.
          resources:
            requests: {cpu: "4", memory: 14Gi}
            limits: {memory: 14Gi}
          ports:
            - {name: worker, containerPort: 7440}
            - {name: health, containerPort: 7443}
          # A worker is ready once it votes again, so the next pod may then be replaced.
          readinessProbe:
            httpGet: {path: /readyz, port: health}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            timeoutSeconds: 5
            failureThreshold: 6
          # Opening a disk with many table files takes a while.
          startupProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 2
            failureThreshold: 300
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: runtime, mountPath: /run/tidewater}
            - {name: settings, mountPath: /etc/tidewater/settings, readOnly: true}
            - {name: keys, mountPath: /etc/tidewater/keys, readOnly: true}
      volumes:
        # This holds the restart marker. It outlives a container, but not its pod.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: settings
          configMap: {name: tidewater}
        - name: keys
          secret:
            secretName: tidewater-credentials
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: node.pem, path: node.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
# A file has three replicas, so evicting one worker at a time always leaves two.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewater
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: worker}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidewater-gateway
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: gateway}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7440
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: tidewater:0.4.1
          # Each query may take 512 MiB in a child process, so seven and the gateway itself fit in the limit below.
          args: [serve, --config=/etc/tidewater/settings/tidewater.toml, --max-queries=7]
          envFrom:
            - secretRef: {name: tidewater-s3, optional: true}
          resources:
            requests: {cpu: 500m, memory: 4Gi}
            limits: {memory: 4Gi}
          ports:
            - {name: flight, containerPort: 7441}
            - {name: web, containerPort: 7442}
          # This is not /readyz, which fails while there is no leader. The page and the metrics are needed most then.
          readinessProbe:
            httpGet: {path: /healthz, port: web, scheme: HTTPS}
          livenessProbe:
            httpGet: {path: /healthz, port: web, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: scratch, mountPath: /tmp}
            - {name: settings, mountPath: /etc/tidewater/settings, readOnly: true}
            - {name: keys, mountPath: /etc/tidewater/keys, readOnly: true}
      volumes:
        - name: scratch
          emptyDir: {}
        - name: settings
          configMap: {name: tidewater}
        - name: keys
          secret:
            secretName: tidewater-credentials
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: client.pem, path: client.pem}
              - {key: gateway.pem, path: gateway.pem}
              - {key: token, path: token}
---
apiVersion: v1
kind: Service
metadata:
  name: tidewater-gateway
spec:
  selector: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: gateway}
  ports:
    - {name: flight, port: 7441, targetPort: flight}
    - {name: web, port: 7442, targetPort: web}
