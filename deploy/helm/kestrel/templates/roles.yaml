{{- range $role, $group := dict "voter" .Values.voters "replica" .Values.replicas }}
{{- if $group.count }}
{{- with dict "Values" $.Values "Release" $.Release "role" $role "group" $group }}
---
# One set for all zones, since several would each restart a pod at the same time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-{{ $role }}
  labels: {{- include "kestrel.selector" . | nindent 4 }}
  {{- if eq $role "voter" }}
  annotations: {kestrel/spares: {{ include "kestrel.spares" . | quote }}}
  {{- end }}
spec:
  replicas: {{ add $group.count (eq $role "voter" | ternary (include "kestrel.spares" .) 0) }}
  serviceName: {{ .Release.Name }}-nodes
  # No node is ready alone, so all start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "kestrel.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kestrel.selector" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec: {{- include "kestrel.pod" . | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $group.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $group.storage.size }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-{{ $role }}s
  labels: {{- include "kestrel.selector" . | nindent 4 }}
spec:
  selector: {{- include "kestrel.selector" . | nindent 4 }}
  ports:
    - {name: grpc, port: {{ .Values.ports.grpc }}}
    - {name: http, port: {{ .Values.ports.http }}}
---
# One, even of five voters: a pod that moves loses its seal, and a failure may come meanwhile.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-{{ $role }}s
  labels: {{- include "kestrel.selector" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "kestrel.selector" . | nindent 6 }}
{{- end }}
{{- end }}
{{- end }}
