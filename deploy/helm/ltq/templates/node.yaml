{{- $context := dict "root" . "role" "node" }}
{{- if lt (int .Values.node.replicas) 3 }}
{{- fail (printf "node.replicas must be at least 3, got %v" .Values.node.replicas) }}
{{- end }}
{{ include "ltq.serviceAndBudget" $context }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "ltq.labels" $context | nindent 4 }}
spec:
  selector: {{- include "ltq.labels" $context | nindent 4 }}
  ports:
    - {name: api, port: 8080, targetPort: api}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "ltq.labels" $context | nindent 4 }}
data:
  node.properties: |
    {{- range $key, $value := .Values.node.options }}
    {{ $key }} = {{ kindIs "slice" $value | ternary (join "," $value) $value }}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "ltq.labels" $context | nindent 4 }}
spec:
  {{- include "ltq.statefulSet" $context | nindent 2 }}
  template:
    metadata:
      labels: {{- include "ltq.labels" $context | nindent 8 }}
      annotations:
        # Restarts the nodes when an option changes.
        checksum/options: {{ toJson .Values.node.options | sha256sum }}
    spec:
      {{- include "ltq.pod" $context | nindent 6 }}
      # The preStop hook takes up to 125 s, and the drain after it up to 30 s.
      terminationGracePeriodSeconds: 180
      containers:
        - {{- include "ltq.container" $context | nindent 10 }}
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
          args:
            - node
            - --config=/etc/ltq/node.properties
            - --node-id=$(POD_NAME)
            - --bind=0.0.0.0
            - --advertise-host=$(POD_IP)
            - --coordinators={{ include "ltq.ensemble" . }}
            - --data-dir=/var/lib/ltq/node
            - --certificates=/etc/ltq
            - --operator-token-file=/etc/ltq/operator-token
            {{- if .Values.zones }}
            - --zone=$(POD_ZONE)
            {{- end }}
          ports:
            - {name: api, containerPort: 8080}
          # A node opens its port only after its warm-up, and once it has reached the coordinators.
          startupProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 120
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Waits until no log needs this node, and then until the Service has stopped sending it requests.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - |
                    LTQ_JAVA_OPTS=-Xmx128m timeout 120 sh -c 'until ltq cluster status --server http://localhost:8080 \
                      --operator-token-file /etc/ltq/operator-token --safe-to-stop "$POD_NAME" > /dev/null; do sleep 2; done'
                    sleep 5
