# Elastic workers for the cluster in tidewater.yaml, and their autoscaler. Any number of them may be lost, so they suit
# spot machines. See docs/operations/elastic.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidewater-elastic
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: elastic-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater, app.kubernetes.io/component: elastic-worker}
    spec:
      # Add the nodeSelector and the tolerations of your spot machines here.
      # This must be longer than `grace`, and should not exceed the notice that those machines get.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7440
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: tidewater:0.4.1
          # With IPv6, write "[$(POD_IP)]:7440".
          args: [node, --elastic, --config=/etc/tidewater/settings/tidewater.toml, "--advertise=$(POD_IP):7440"]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: TIDEWATER_FAILURE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: TIDEWATER_MEMORY
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
            - name: TIDEWATER_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
          envFrom:
            - secretRef: {name: tidewater-s3, optional: true}
          resources:
            requests: {cpu: "4", memory: 14Gi, ephemeral-storage: 200Gi}
            limits: {memory: 14Gi}
          ports:
            - {name: worker, containerPort: 7440}
            - {name: health, containerPort: 7443}
          readinessProbe:
            httpGet: {path: /readyz, port: health}
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: settings, mountPath: /etc/tidewater/settings, readOnly: true}
            - {name: keys, mountPath: /etc/tidewater/keys, readOnly: true}
      volumes:
        # This holds only shuffle data.
        - name: data
          emptyDir: {}
        - name: settings
          configMap: {name: tidewater}
        - name: keys
          secret:
            secretName: tidewater-credentials
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: node.pem, path: node.pem}
---
# This needs an adapter that offers the gateway's metric as an external one, such as prometheus-adapter.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: tidewater-elastic
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: tidewater-elastic}
  minReplicas: 1
  maxReplicas: 200
  metrics:
    - type: External
      external:
        metric: {name: tidewater_elastic_workers_wanted}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleUp:
      policies:
        - {type: Pods, value: 200, periodSeconds: 15}
    # A worker that leaves during a job takes its shuffle data along, so shrink only once the job is probably over.
    scaleDown:
      stabilizationWindowSeconds: 900
