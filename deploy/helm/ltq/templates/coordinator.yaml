{{- $context := dict "root" . "role" "coordinator" }}
{{- if not (has (int .Values.coordinator.replicas) (list 3 5)) }}
{{- fail (printf "coordinator.replicas must be 3 or 5, got %v" .Values.coordinator.replicas) }}
{{- end }}
{{ include "ltq.serviceAndBudget" $context }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "ltq.labels" $context | nindent 4 }}
spec:
  {{- include "ltq.statefulSet" $context | nindent 2 }}
  # A restarted pod has a new address, and the JVMs of the others cache the old one for 30 s.
  minReadySeconds: 35
  template:
    metadata:
      labels: {{- include "ltq.labels" $context | nindent 8 }}
    spec:
      {{- include "ltq.pod" $context | nindent 6 }}
      containers:
        - {{- include "ltq.container" $context | nindent 10 }}
            - name: POD_INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          args:
            - coordinator
            - --index=$(POD_INDEX)
            - --ensemble={{ include "ltq.ensemble" . }}
            - --auto-bootstrap
            - --data-dir=/var/lib/ltq/coordinator
            - --certificates=/etc/ltq
            - --metrics-port=8080
            {{- if .Values.zones }}
            - --zone=$(POD_ZONE)
            {{- end }}
          ports:
            - {name: metrics, containerPort: 8080}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
