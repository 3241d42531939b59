{{/* A pod's spec. It takes the chart's context, with `role` and that role's values as `group`. */}}
{{- define "kestrel.pod" -}}
{{- $votes := eq .role "voter" }}
{{- $image := required "Set image to one that you have built from deploy/Dockerfile." .Values.image }}
{{- $scheme := .Values.insecure | ternary "HTTP" "HTTPS" -}}
serviceAccountName: {{ .Release.Name }}-nodes
automountServiceAccountToken: false
enableServiceLinks: false
{{- /* A leader hands over on SIGTERM, and gives up on that after 15 s. */}}
terminationGracePeriodSeconds: 30
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .group.nodeSelector }}
tolerations: {{ toJson .group.tolerations }}
{{- if .Values.zones }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    {{- if $votes }}
    minDomains: {{ .Values.zones }}
    {{- end }}
    whenUnsatisfiable: {{ $votes | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector:
      matchLabels: {{- include "kestrel.selector" . | nindent 8 }}
{{- end }}
{{- if .group.oneToAMachine }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "kestrel.selector" . | nindent 12 }}
{{- end }}
{{- if and $votes .Values.seal.hostPath }}
initContainers:
  {{- /* The kubelet makes a hostPath for root, whatever fsGroup says. */}}
  - name: own-seal
    image: {{ $image | quote }}
    command: [chown, "10001:10001", /run/kestrel]
    securityContext:
      runAsNonRoot: false
      runAsUser: 0
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL], add: [CHOWN]}
    volumeMounts:
      - {name: seal, mountPath: /run/kestrel}
{{- end }}
containers:
  - name: kestrel
    image: {{ $image | quote }}
    {{- if .Values.idle }}
    command: [sleep, infinity]
    {{- else }}
    {{- /* ZONE is empty where pods do not get their machine's labels. */}}
    command:
      - sh
      - -c
      - |
        {{- include "kestrel.identity" . | nindent 8 }}
        exec kestrel node --id="$id" $spare ${ZONE:+"--zone=$ZONE"} "$@"
      - kestrel
    args:
      {{- include "kestrel.args" . | nindent 6 }}
      {{- range .group.extraArgs }}
      - {{ quote . }}
      {{- end }}
    {{- /* A node answers /healthz while it catches up or has no leader, neither of which a restart would mend. */}}
    startupProbe:
      httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
      periodSeconds: 2
      timeoutSeconds: 2
      failureThreshold: 900
    livenessProbe:
      httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
      periodSeconds: 10
      timeoutSeconds: 10
      failureThreshold: 6
    readinessProbe:
      httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
      periodSeconds: 2
      timeoutSeconds: 2
    {{- end }}
    env:
      - name: POD_NAME
        valueFrom: {fieldRef: {fieldPath: metadata.name}}
      - name: ZONE
        valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
      - {name: XDG_CACHE_HOME, value: /tmp/cache}
      {{- /* For commands that are run in the pod. */}}
      - {name: KESTREL_CONNECT, value: "$(POD_NAME).{{ include "kestrel.domain" . }}:{{ .Values.ports.grpc }}"}
      {{- if not .Values.insecure }}
      - {name: KESTREL_CA, value: /etc/kestrel/tls/ca.pem}
      {{- end }}
      {{- range .Values.extraEnv }}
      - {{ toJson . }}
      {{- end }}
    {{- with .Values.archive.secretName }}
    envFrom:
      - secretRef: {name: {{ quote . }}}
    {{- end }}
    ports:
      {{- range $name, $port := .Values.ports }}
      - {name: {{ $name }}, containerPort: {{ $port }}}
      {{- end }}
    resources: {{ toJson .group.resources }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: data, mountPath: /var/lib/kestrel}
      - {name: tmp, mountPath: /tmp}
      {{- if $votes }}
      - {name: seal, mountPath: /run/kestrel}
      {{- end }}
      {{- if not .Values.insecure }}
      {{- /* Whole folders, since a subPath would never show a renewal. */}}
      - {name: tls, mountPath: /etc/kestrel/tls, readOnly: true}
      - {name: tokens, mountPath: /etc/kestrel/tokens, readOnly: true}
      {{- end }}
volumes:
  - {name: tmp, emptyDir: {}}
  {{- if and $votes .Values.seal.hostPath }}
  - name: seal
    hostPath: {path: {{ printf "%s/%s" .Values.seal.hostPath .Release.Namespace | quote }}, type: DirectoryOrCreate}
  {{- else if $votes }}
  - name: seal
    emptyDir: {medium: Memory, sizeLimit: 16Mi}
  {{- end }}
  {{- if not .Values.insecure }}
  {{- $advice := "Set tls.secretName and tokens.secretName, or insecure=true on a network where you trust everyone." }}
  - name: tls
    secret:
      {{- $ofVoters := required $advice .Values.tls.secretName }}
      {{- if $votes }}
      secretName: {{ quote $ofVoters }}
      {{- else if has .Values.tls.replicasSecretName (list "" nil $ofVoters) }}
      {{- fail "Read replicas must not have the voters' key. Set tls.replicasSecretName to a Secret of their own, from 'kestrel certs --replica'." }}
      {{- else }}
      secretName: {{ quote .Values.tls.replicasSecretName }}
      {{- end }}
      defaultMode: 288 # 0440
      items:
        - {key: ca.crt, path: ca.pem}
        - {key: tls.crt, path: node.pem}
        - {key: tls.key, path: node.key}
  - name: tokens
    secret:
      secretName: {{ required $advice .Values.tokens.secretName | quote }}
      defaultMode: 288
      items:
        - {key: tokens, path: tokens}
  {{- else if or .Values.tls.secretName .Values.tokens.secretName }}
  {{- fail "insecure=true would leave tls.secretName and tokens.secretName unused. Set either it or them." }}
  {{- end }}
{{- end }}
