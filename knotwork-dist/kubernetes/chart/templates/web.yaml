{{- $labels := include "knotwork.labels" (dict "root" . "role" "web") }}
{{- $own := merge (dict "cores" "100m" "memory" "2Gi") (pick .Values.coordinators "nodeSelector" "tolerations") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-web
spec:
  ports: [{name: https, port: 7480}]
  selector: {{- $labels | nindent 4 }}
---
# It serves the live page and the metrics, and is also where an operator runs commands.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-web
spec:
  replicas: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "knotwork.pod" (dict "root" . "own" $own "secret" .Values.credentials.node) | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - {{- include "knotwork.container" (dict "root" . "own" $own) | nindent 10 }}
          args: [web, --listen=0.0.0.0:7480]
          ports:
            - {name: https, containerPort: 7480}
          readinessProbe:
            tcpSocket: {port: 7480}
