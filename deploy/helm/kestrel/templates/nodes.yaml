{{- if gt (len .Release.Name) 44 }}
{{- fail "A release's name may have 44 characters at most, or its pods' labels would be too long." }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "kestrel.selector" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
---
# Gives each pod its name. Nodes need each other to become ready, so the names must not wait for that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "kestrel.selector" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "kestrel.selector" . | nindent 4 }}
  ports:
    {{- range $name, $port := .Values.ports }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
