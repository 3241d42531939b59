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

{{/*
How many pods of the voters' set start as spares. The scheduler spreads them and the voters as one group. Unless it is told otherwise,
a set that runs keeps its number: a further pod with no machine would hold up every update and drain, and the last pod may vote.
*/}}
{{- define "kestrel.spares" -}}
{{- $voters := int .Values.voters.count }}
{{- $count := 0 }}
{{- if not (kindIs "invalid" (.Values.spares).count) }}
  {{- $count = int .Values.spares.count }}
{{- else if eq $voters 5 }}
  {{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-voter" .Release.Name) }}
  {{- $count = empty $running | ternary 1 (int (dig "metadata" "annotations" "kestrel/spares" 0 $running)) }}
{{- end }}
{{- if and $count (eq $voters 1) }}
  {{- fail "A cluster of one keeps its voter. Leave out spares.count." }}
{{- end }}
{{- if and $count .Values.zones (gt (add $voters $count) (mul .Values.zones (div $voters 2))) }}
  {{- fail "With so many spares, most voters could land in one zone. Lower spares.count, or use more voters or zones." }}
{{- end }}
{{- $count }}
{{- end }}

{{/* Shell commands that set a pod's id, and whether it is a spare. */}}
{{- define "kestrel.identity" -}}
id=$POD_NAME spare=
{{- if eq .role "voter" }}
case $POD_NAME in
{{- range $pod, $id := (.Values.spares).newIds }}
  {{- if not (hasPrefix (printf "%s-voter-" $.Release.Name) $pod) }}
    {{- fail (printf "spares.newIds names %s, which is no pod of this release." $pod) }}
  {{- end }}
  {{ $pod }}) id={{ $id }} spare=--spare ;;
{{- end }}
{{- range until (int (include "kestrel.spares" .)) }}
  {{ $.Release.Name }}-voter-{{ add $.Values.voters.count . }}) spare=--spare ;;
{{- end }}
esac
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
{{- /* --reuse-values leaves out what an earlier chart did not have. */}}
{{- if hasKey (.Values.spares | default dict) "replaceAfterSeconds" }}
- --replace-after-seconds={{ int .Values.spares.replaceAfterSeconds }}
{{- end }}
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
