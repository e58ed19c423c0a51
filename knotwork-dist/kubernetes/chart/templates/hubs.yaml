{{- $own := .Values.hubs }}
{{- if $own.count }}
{{- $role := dict "root" . "role" "hub" "port" 7410 }}
{{- $labels := include "knotwork.labels" $role }}
{{- $name := printf "%s-hub" .Release.Name }}
{{- $host := printf "$(POD).%s.%s.svc" $name .Release.Namespace }}
{{ include "knotwork.names" $role }}
---
{{ include "knotwork.budget" (dict "name" $name "labels" $labels "most" 1 "unhealthy" "AlwaysAllow") }}
---
# A hub keeps no files. But `health` misses a lost one until it is back under the same name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $own.count }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "knotwork.pod" (dict "root" . "own" $own "secret" .Values.credentials.node) | nindent 6 }}
      automountServiceAccountToken: false
      topologySpreadConstraints:
        {{- range compact (list "kubernetes.io/hostname" .Values.zoneLabel) }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      containers:
        - {{- include "knotwork.container" (dict "root" . "own" $own) | nindent 10 }}
          {{- include "knotwork.probes" . | nindent 10 }}
          {{- include "knotwork.server" $host | nindent 10 }}
          args: [hub, --listen=0.0.0.0:7410, "--advertise={{ $host }}:7410", "--name=$(POD)", --probe-file=/dev/shm/probe]
          ports:
            - {name: knotwork, containerPort: 7410}
{{- end }}
