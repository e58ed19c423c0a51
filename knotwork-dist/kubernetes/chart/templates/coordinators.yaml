{{- $own := .Values.coordinators }}
{{- $role := dict "root" . "role" "coordinator" "port" 7400 }}
{{- if gt (len .Release.Name) 30 }}
{{- fail "The release's name may have 30 characters, since the pods' names begin with it." }}
{{- end }}
{{- $shape := printf "%d coordinators, %d stripes and %d shards in each" (int $own.count) (int $own.stripes) (int $own.shards) }}
{{- $had := dig "metadata" "annotations" "knotwork/shape" $shape (lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-coordinator" .Release.Name)) }}
{{- if ne $had $shape }}
{{- fail (printf "This cluster has %s, and the chart cannot change that to %s." $had $shape) }}
{{- end }}
{{ include "knotwork.names" $role }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.service.type }}
  ports: [{name: knotwork, port: 7400}]
  selector: {{- include "knotwork.labels" $role | nindent 4 }}
{{- range $stripe := until (int $own.stripes) }}
{{- $name := include "knotwork.stripe" (dict "root" $ "stripe" $stripe) }}
{{- $labels := printf "%s\nknotwork/stripe: \"%d\"" (include "knotwork.labels" $role) (add1 $stripe) }}
{{- $host := printf "$(POD).%s-coordinator.%s.svc" $.Release.Name $.Release.Namespace }}
---
{{ include "knotwork.budget" (dict "name" $name "labels" $labels "most" 1 "unhealthy" "IfHealthyBudget") }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  annotations:
    knotwork/shape: {{ $shape }}
spec:
  serviceName: {{ $.Release.Name }}-coordinator
  replicas: {{ $own.count }}
  # A new cluster forms only once all are up. An update still takes one at a time, and waits until it has caught up.
  podManagementPolicy: Parallel
  # It does not wait for one that was down before, and no budget binds it. So it takes none while the stripe is short of one.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      partition: {{ if include "knotwork.isShort" (dict "root" $ "stripe" $stripe) }}{{ $own.count }}{{ else }}0{{ end }}
  minReadySeconds: 5
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "knotwork.pod" (dict "root" $ "own" $own "secret" $.Values.credentials.node) | nindent 6 }}
      automountServiceAccountToken: false
      {{- if $own.spread }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- if $.Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      {{- end }}
      {{- end }}
      containers:
        - {{- include "knotwork.container" (dict "root" $ "own" $own "stored" true) | nindent 10 }}
          {{- include "knotwork.probes" $ | nindent 10 }}
          {{- include "knotwork.server" $host | nindent 10 }}
          args:
            - coordinator
            # The top of a volume is root's, and may hold lost+found.
            - --dir=/var/lib/knotwork/data
            - --listen=0.0.0.0:7400
            - --advertise={{ $host }}:7400
            - --name=$(POD)
            - --stripes={{ $own.stripes }}
            - --shards={{ $own.shards }}
            - --probe-file=/dev/shm/probe
          ports:
            - {name: knotwork, containerPort: 7400}
            - {name: raft, containerPort: 7401}
  volumeClaimTemplates:
    {{- range $volume := list "data" "marks" }}
    - metadata:
        name: {{ $volume }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with (get $own $volume).storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ (get $own $volume).size | quote }}}
    {{- end }}
{{- end }}
