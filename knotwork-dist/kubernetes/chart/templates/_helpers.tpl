{{/* Takes root and role. */}}
{{- define "knotwork.labels" -}}
app.kubernetes.io/name: knotwork
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The set of a stripe's coordinators. Takes root and stripe, from 0. */}}
{{- define "knotwork.stripe" -}}
{{ .root.Release.Name }}-coordinator{{ if .stripe }}-s{{ add1 .stripe }}{{ end }}
{{- end }}

{{/* The coordinators' addresses. Takes root, and stripes, which says of how many. */}}
{{- define "knotwork.addresses" -}}
{{- $all := list }}
{{- range $stripe := until (int .stripes) }}
{{- range $seat := until (int $.root.Values.coordinators.count) }}
{{- $set := include "knotwork.stripe" (dict "root" $.root "stripe" $stripe) }}
{{- $all = append $all (printf "%s-%d.%s-coordinator.%s.svc:7400" $set $seat $.root.Release.Name $.root.Release.Namespace) }}
{{- end }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{/* The fields of every pod. Takes root, own (the role's values) and secret. */}}
{{- define "knotwork.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson (.own.nodeSelector | default dict) }}
tolerations: {{ toJson (.own.tolerations | default list) }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  # Otherwise each mount walks through every file.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: credentials
    secret: {secretName: {{ quote .secret }}, defaultMode: 288}
  - name: tmp
    emptyDir: {}
{{- end }}

{{/* The fields of every container. Takes root, own, and for a coordinator, stored. */}}
{{- define "knotwork.container" -}}
name: knotwork
image: {{ required "Set image to the name under which you have published the image." .root.Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources:
  # A limit on CPU would stop all threads for part of every 100 ms, heartbeats included.
  requests: {cpu: {{ quote .own.cores }}, memory: {{ quote .own.memory }}}
  limits: {memory: {{ quote .own.memory }}}
volumeMounts:
  - {name: credentials, mountPath: /etc/knotwork, readOnly: true}
  - {name: tmp, mountPath: /tmp}
  {{- if .stored }}
  - {name: data, mountPath: /var/lib/knotwork}
  - {name: marks, mountPath: /var/lib/knotwork-marks}
  {{- end }}
env:
  - name: POD
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  {{- with .root.Values.zoneLabel }}
  - name: KNOTWORK_ZONE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}
  {{- end }}
  - {name: KNOTWORK_CREDENTIALS, value: /etc/knotwork}
  - {name: KNOTWORK_CACHE, value: /tmp/cache}
  - name: KNOTWORK_CLUSTER
    value: {{ include "knotwork.addresses" (dict "root" .root "stripes" (ternary .root.Values.coordinators.stripes 1 (hasKey . "stored"))) }}
  {{- if .stored }}
  - {name: KNOTWORK_MARKS, value: /var/lib/knotwork-marks/marks}
  {{- end }}
  {{- /* Only nodes have these. Where commands are run, `submit` would ask whether to send the properties. */}}
  {{- if hasKey .own "javaOptions" }}
  # A pod that returns has a new address, and the JVM would remember the old one for 30 seconds.
  - name: KNOTWORK_JAVA_OPTS
    value: {{ printf "-XX:ActiveProcessorCount=%d -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 %s" (int .own.cores) .own.javaOptions | trim | quote }}
  {{- end }}
{{- end }}

{{/* They read what --probe-file writes. A node is never restarted for its cluster's troubles. */}}
{{- define "knotwork.probes" -}}
{{- $fresh := "read -r at state </dev/shm/probe && ((EPOCHSECONDS - at < 10))" -}}
startupProbe:
  exec: {command: [bash, -c, {{ quote $fresh }}]}
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 150
livenessProbe:
  exec: {command: [bash, -c, {{ quote $fresh }}]}
  periodSeconds: 15
  timeoutSeconds: 5
  failureThreshold: 8
readinessProbe:
  exec: {command: [bash, -c, {{ printf "%s && [[ $state == ready ]]" $fresh | quote }}]}
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 3
{{- end }}

{{/* A server does not start until its own name resolves. Takes the name. The container's args follow. */}}
{{- define "knotwork.server" -}}
command: [bash, -c, 'until getent hosts "$0" >/dev/null; do sleep 1; done; exec knotwork "$@"', {{ quote . }}]
{{- end }}

{{/* Takes name, labels, most, and unhealthy, which says when a pod that is not ready may go. */}}
{{- define "knotwork.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name }}
spec:
  maxUnavailable: {{ .most }}
  unhealthyPodEvictionPolicy: {{ .unhealthy }}
  selector:
    matchLabels: {{- .labels | nindent 6 }}
{{- end }}

{{/* Gives each pod of a set a name, also before it is ready. Takes root, role and port. */}}
{{- define "knotwork.names" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  ports: [{name: knotwork, port: {{ .port }}}]
  selector: {{- include "knotwork.labels" . | nindent 4 }}
{{- end }}

{{/* Not empty if some of a stripe's coordinators are not ready, while it still has a majority to lose. */}}
{{- define "knotwork.isShort" -}}
{{- $count := int .root.Values.coordinators.count }}
{{- $ready := int (dig "status" "readyReplicas" 0 (lookup "apps/v1" "StatefulSet" .root.Release.Namespace (include "knotwork.stripe" .))) }}
{{- if and (lt $ready $count) (gt (mul 2 $ready) $count) }}true{{ end }}
{{- end }}
