{{- $labels := include "nightjar.labels" (list .Release.Name "agent") | fromYaml | toJson }}
{{- $env := list
  (dict "name" "POD_IP" "valueFrom" (dict "fieldRef" (dict "fieldPath" "status.podIP"))) }}
{{- $mounts := list
  (dict "name" "state" "mountPath" "/var/lib/nightjar")
  (dict "name" "secrets" "mountPath" "/etc/nightjar") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-agent
spec:
  serviceName: {{ .Release.Name }}-agent
  replicas: {{ .Values.agents.count }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      terminationGracePeriodSeconds: {{ add .Values.agents.drainSeconds 30 }}
      nodeSelector: {{ toJson .Values.agents.nodeSelector }}
      tolerations: {{ toJson .Values.agents.tolerations }}
      # Nightjar counts each agent as a machine when it keeps a shard's copies apart.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      containers:
        - name: agent
          {{- include "nightjar.container" (list . $env $mounts) | nindent 10 }}
          command: [nightjar, agent]
          args:
            {{- include "nightjar.storeArgs" . | nindent 12 }}
            - --state=/var/lib/nightjar
            - --host=$(POD_IP)
            - --ports=7000-7019
            - --cores={{ include "nightjar.wholeCores" .Values.agents.cores }}
            - --drain-seconds={{ .Values.agents.drainSeconds }}
            {{- if .Values.agents.allowCode }}
            - --allow-code
            {{- end }}
            {{- if .Values.store.allowOpen }}
            - --allow-open-store
            {{- end }}
            {{- range .Values.agents.args }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: page, containerPort: 7019}]
          resources:
            requests: {cpu: {{ .Values.agents.cores }}, memory: {{ .Values.agents.memory }}}
            limits: {memory: {{ .Values.agents.memory }}}
          # An outage of etcd makes an agent unready, but must not restart it.
          livenessProbe:
            exec: {command: [nightjar, health, --state=/var/lib/nightjar]}
            periodSeconds: 30
            timeoutSeconds: 20
            failureThreshold: 4
          readinessProbe:
            exec: {command: [nightjar, health, --state=/var/lib/nightjar, --ready]}
            timeoutSeconds: 10
      {{- include "nightjar.pod" . | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.agents.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.agents.storage }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-agent
spec:
  clusterIP: None
  selector: {{ $labels }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-agent
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ $labels }}
