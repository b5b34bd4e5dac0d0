{{- define "nightjar.labels" -}}
app.kubernetes.io/name: nightjar
app.kubernetes.io/instance: {{ index . 0 | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* What a pod's spec ends with. More volumes may follow. */}}
{{- define "nightjar.pod" -}}
automountServiceAccountToken: false
{{- with .Values.serviceAccountName }}
serviceAccountName: {{ quote . }}
{{- end }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: secrets
    projected:
      defaultMode: 0440
      sources:
        - secret:
            name: {{ .Values.existingSecret | default .Release.Name | quote }}
            items: [{key: secret, path: secret}]
        {{- with .Values.store.caSecret }}
        - secret: {name: {{ quote . }}, items: [{key: ca.crt, path: ca.crt}]}
        {{- end }}
        {{- with .Values.store.certSecret }}
        - secret:
            name: {{ quote . }}
            items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}]
        {{- end }}
        {{- with .Values.store.loginSecret }}
        - secret: {name: {{ quote . }}, items: [{key: login, path: login}]}
        {{- end }}
  {{- range .Values.volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* Takes the root, and the container's own lists of variables and mounts. */}}
{{- define "nightjar.container" -}}
{{- $values := (index . 0).Values -}}
image: {{ required "Set image to the one that you built" $values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
envFrom: {{ toJson $values.envFrom }}
env: {{ concat (index . 1) $values.env | default list | toJson }}
volumeMounts: {{ concat (index . 2) $values.volumeMounts | default list | toJson }}
{{- end }}

{{/* An upgrade with --reuse-values may lack the value. */}}
{{- define "nightjar.listen" -}}
{{ .Values.listen | default "::" }}
{{- end }}

{{/* Rounds up a quantity of processors, such as 3.5 or 3500m, for an option that counts threads. */}}
{{- define "nightjar.wholeCores" -}}
{{- $text := toString . }}
{{- $cores := divf (trimSuffix "m" $text) (hasSuffix "m" $text | ternary 1000 1) | ceil | int }}
{{- if lt $cores 1 }}
{{- fail (printf "cores must be a positive number such as 4, 3.5 or 3500m, not %s" $text) }}
{{- end }}
{{- $cores }}
{{- end }}

{{- define "nightjar.storeArgs" -}}
- {{ required "Set store.url to your etcd" .Values.store.url | printf "--store=%s" | quote }}
- --secret-file=/etc/nightjar/secret
{{- if .Values.store.caSecret }}
- --store-ca=/etc/nightjar/ca.crt
{{- end }}
{{- if .Values.store.certSecret }}
- --store-cert=/etc/nightjar/tls.crt
- --store-key=/etc/nightjar/tls.key
{{- end }}
{{- if .Values.store.loginSecret }}
- --store-login=/etc/nightjar/login
{{- end }}
{{- end }}
