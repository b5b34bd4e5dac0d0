{{- $serve := .Values.serve | default dict }}
{{- range $name, $model := $serve.models }}
{{- $component := printf "serve-%s" $name }}
{{- $labels := include "nightjar.labels" (list $.Release.Name $component) | fromYaml | toJson }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
spec:
  replicas: {{ $serve.count }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ quote $serve.port }}
    spec:
      containers:
        - name: serve
          {{- include "nightjar.container" (list $ list list) | nindent 10 }}
          command: [nightjar, serve]
          args:
            - {{ quote $model }}
            - --listen=[{{ include "nightjar.listen" $ }}]:{{ $serve.port }}
            - --threads={{ include "nightjar.wholeCores" $serve.cores }}
          ports: [{name: http, containerPort: {{ $serve.port }}}]
          # It listens once it has loaded the model, which may take long from remote storage.
          startupProbe:
            httpGet: {path: /v2/health/live, port: http}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /v2/health/live, port: http}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /v2/health/ready, port: http}
            timeoutSeconds: 5
          # Nodes send it new connections until they have heard that it is going.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          # No limit on the processor: throttling would stall requests.
          resources:
            requests: {cpu: {{ $serve.cores }}, memory: {{ $serve.memory }}}
            limits: {memory: {{ $serve.memory }}}
      nodeSelector: {{ toJson $serve.nodeSelector }}
      tolerations: {{ toJson $serve.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      {{- include "nightjar.pod" $ | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports: [{name: http, port: {{ $serve.port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
spec:
  maxUnavailable: 1
  # Or pods that wait for a first model would block a node's drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ $labels }}
{{- end }}
