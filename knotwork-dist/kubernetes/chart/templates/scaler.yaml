{{- $workers := .Values.workers }}
{{- if $workers.most }}
{{- $labels := include "knotwork.labels" (dict "root" . "role" "scaler") }}
{{- $name := printf "%s-scaler" .Release.Name }}
{{- $own := merge (dict "cores" "100m" "memory" "512Mi") (pick .Values.coordinators "nodeSelector" "tolerations") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [apps], resources: [deployments/scale], resourceNames: [{{ .Release.Name }}-worker], verbs: [get, patch]}
  # It marks the idle workers, so that those go first.
  - {apiGroups: [""], resources: [pods], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "knotwork.pod" (dict "root" . "own" $own "secret" .Values.credentials.worker) | nindent 6 }}
      serviceAccountName: {{ $name }}
      containers:
        - {{- include "knotwork.container" (dict "root" . "own" $own) | nindent 10 }}
          args:
            - scale
            - --deployment={{ .Release.Name }}-worker
            - --prefix={{ .Release.Name }}-worker-
            - --slots={{ $workers.cores }}
            - --least={{ $workers.least }}
            - --most={{ $workers.most }}
            - --linger={{ int $workers.lingerSeconds }}s
{{- end }}
