{{- if .Values.nightly.job }}
{{- $nightly := .Values.nightly }}
{{- $env := list (dict "name" "DATA" "value" $nightly.data) }}
{{- $mounts := list
  (dict "name" "job" "mountPath" "/etc/nightly")
  (dict "name" "secrets" "mountPath" "/etc/nightjar") }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-nightly
data:
  job.toml: {{ quote $nightly.job }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-nightly
spec:
  schedule: {{ quote $nightly.schedule }}
  timeZone: {{ quote $nightly.timeZone }}
  # Nightjar's queue keeps nights in order, whereas Forbid could skip one.
  concurrencyPolicy: Allow
  jobTemplate:
    spec:
      # The job goes on without this pod, and the next pod follows it again. An exit code of
      # Nightjar's own is final: the job failed, was refused or was cancelled.
      podFailurePolicy:
        rules:
          - action: Ignore
            onPodConditions: [{type: DisruptionTarget, status: "True"}]
          - action: FailJob
            onExitCodes: {operator: In, values: [1, 2, 3, 130]}
      template:
        metadata:
          labels: {{- include "nightjar.labels" (list .Release.Name "nightly") | nindent 12 }}
        spec:
          restartPolicy: Never
          containers:
            - name: train
              {{- include "nightjar.container" (list . $env $mounts) | nindent 14 }}
              command:
                - sh
                - -c
                - 'exec nightjar train "$@" ${DATA:+--data "`date -u -d yesterday "+$DATA"`"}'
                - sh
              args:
                - /etc/nightly/job.toml
                {{- include "nightjar.storeArgs" . | nindent 16 }}
                - --owner={{ $nightly.owner | default .Release.Name }}
                - --deadline={{ $nightly.deadline }}
              resources: {{ toJson $nightly.resources }}
          {{- include "nightjar.pod" . | nindent 10 }}
            - name: job
              configMap: {name: {{ .Release.Name }}-nightly}
{{- end }}
