{{- if .Values.metrics.models }}
{{- $labels := include "nightjar.labels" (list .Release.Name "metrics") | fromYaml | toJson }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-metrics
spec:
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ quote .Values.metrics.port }}
    spec:
      containers:
        - name: metrics
          {{- include "nightjar.container" (list . list list) | nindent 10 }}
          command:
            - nightjar
            - metrics
            - "--listen={{ include "nightjar.listen" . }}"
            - --port={{ .Values.metrics.port }}
          args: {{ toJson .Values.metrics.models }}
          ports: [{name: metrics, containerPort: {{ .Values.metrics.port }}}]
          resources:
            requests: {cpu: 10m, memory: 64Mi}
      {{- include "nightjar.pod" . | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-metrics
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports: [{name: metrics, port: {{ .Values.metrics.port }}}]
{{- end }}
