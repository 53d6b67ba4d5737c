# A service with Kedge's agent beside it. docs/use/kubernetes.md makes the `kedge` ConfigMap and the admins' side.
# Replace both images. deploy/Containerfile builds the first.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: api
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: api
spec:
  replicas: 1
  selector:
    matchLabels: {app: api}
  template:
    metadata:
      labels: {app: api}
    spec:
      serviceAccountName: api
      # So that the agent can signal the service.
      shareProcessNamespace: true
      # Only the agent's own user may use its socket.
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: kedge
          image: registry.example.com/kedge:0.8.0
          # A sidecar: the service starts once the startup probe has passed, and stops first.
          restartPolicy: Always
          command:
            - kedge
            - agent
            - --socket=/run/kedge/agent.sock
            - --render=@billing/rates/=/run/kedge/rates
            - --signal=HUP
            - --pid-file=/run/kedge/service.pid
            - --metrics=[::]:9464
          env:
            - {name: KEDGE_PROFILE, value: /etc/kedge/kedge.toml}
          ports:
            - {name: kedge-metrics, containerPort: 9464}
          # There is no readiness probe, so that an outage of Kedge does not take out a service that has its files.
          startupProbe:
            httpGet: {path: /servingz, port: 9464}
            periodSeconds: 1
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: 9464}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: profile, mountPath: /etc/kedge, readOnly: true}
            - {name: token, mountPath: /var/run/secrets/kedge, readOnly: true}
            - {name: run, mountPath: /run/kedge}
      containers:
        - name: api
          image: registry.example.com/api:1
          env:
            - {name: KEDGE_AGENT, value: "unix:///run/kedge/agent.sock"}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: run, mountPath: /run/kedge}
      volumes:
        - name: profile
          configMap: {name: kedge}
        - name: token
          projected:
            sources:
              - serviceAccountToken: {path: token, audience: kedge-prod, expirationSeconds: 600}
        - name: run
          emptyDir: {medium: Memory}
