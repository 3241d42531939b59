{{/* What follows a pod's name in its host name. */}}
{{- define "kestrel.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Of every node, or with `role` in the context, of those. */}}
{{- define "kestrel.selector" -}}
app.kubernetes.io/name: kestrel
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* The options of `kestrel node`. It takes the chart's context, with `role`. */}}
{{- define "kestrel.args" -}}
{{- $domain := include "kestrel.domain" . }}
{{- $peerPort := int .Values.ports.peer }}
{{- $voters := list }}
{{- range until (int .Values.voters.count) }}
  {{- $id := printf "%s-voter-%d" $.Release.Name . }}
  {{- $address := printf "%s.%s:%d" $id $domain $peerPort }}
  {{- $voters = append $voters (eq $.role "voter" | ternary (printf "%s=%s" $id $address) $address) }}
{{- end -}}
- --id=$(POD_NAME)
- --cluster={{ .Values.cluster | default .Release.Name }}
{{- /* A folder within the volume, whose root belongs to root and holds lost+found. */}}
- --data=/var/lib/kestrel/data
- --grpc=0.0.0.0:{{ .Values.ports.grpc }}
- --http=0.0.0.0:{{ .Values.ports.http }}
- --peer=0.0.0.0:{{ $peerPort }}
- --advertise-peer=$(POD_NAME).{{ $domain }}:{{ $peerPort }}
{{- if eq .role "voter" }}
- --voters={{ join "," $voters }}
- --seal-dir=/run/kestrel/$(POD_NAME)
{{- with .Values.leaderZone }}
- --leader-zone={{ . }}
{{- end }}
{{- else }}
- --replica-of={{ join "," $voters }}
{{- with .Values.replicas.keepLocal }}
- {{ printf "--keep-local=%s" . | quote }}
{{- end }}
{{- end }}
{{- if .Values.insecure }}
{{- $service := printf "%s-%ss" .Release.Name .role }}
{{- $qualified := printf "%s.%s" $service .Release.Namespace }}
- --insecure
- --allow-host={{ $service }},{{ $qualified }},{{ $qualified }}.svc,{{ $qualified }}.svc.{{ .Values.clusterDomain }}
{{- else }}
- --tls=/etc/kestrel/tls
- --tokens=/etc/kestrel/tokens/tokens
{{- end }}
{{- with .Values.archive.url }}
- {{ printf "--archive=%s" . | quote }}
{{- end }}
{{- end }}
