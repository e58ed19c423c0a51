{{- $own := .Values.workers }}
{{- $labels := include "knotwork.labels" (dict "root" . "role" "worker") }}
{{- $name := printf "%s-worker" .Release.Name }}
{{- if gt (int $own.least) (int $own.most) }}
{{- fail "workers.least may not be above workers.most." }}
{{- end }}
{{- if $own.most }}
{{ include "knotwork.budget" (dict "name" $name "labels" $labels "most" $own.maxUnavailable "unhealthy" "AlwaysAllow") }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- /* The number of replicas is always the scaler's. Helm's server-side apply could not take it back. */}}
  strategy:
    rollingUpdate: {maxUnavailable: {{ $own.maxUnavailable }}}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "knotwork.pod" (dict "root" . "own" $own "secret" .Values.credentials.worker) | nindent 6 }}
      # Any function could read it.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ add $own.drainSeconds 15 }}
      containers:
        - {{- include "knotwork.container" (dict "root" . "own" $own) | nindent 10 }}
          {{- include "knotwork.probes" . | nindent 10 }}
          args: [worker, "--name=$(POD)", --slots={{ $own.cores }}, --drain={{ int $own.drainSeconds }}s, --probe-file=/dev/shm/probe]
          ports:
            - {name: peers, containerPort: 7420}
{{- end }}
