{{/* Except for ltq.ensemble, each template takes a dict with the root context as "root", and "node" or "coordinator" as "role". */}}

{{- define "ltq.labels" -}}
app.kubernetes.io/name: ltq
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "ltq.ensemble" -}}
{{- $service := printf "%s-coordinator" .Release.Name }}
{{- range $index := until (int .Values.coordinator.replicas) }}
{{- if $index }},{{ end }}{{ $service }}-{{ $index }}.{{ $service }}.{{ $.Release.Namespace }}.svc:2181
{{- end }}
{{- end }}

{{/* The fields of a StatefulSet's spec other than its pod template. No pod becomes ready alone, so all start at once. */}}
{{- define "ltq.statefulSet" -}}
{{- $values := index .root.Values .role -}}
serviceName: {{ .root.Release.Name }}-{{ .role }}
replicas: {{ $values.replicas }}
podManagementPolicy: Parallel
selector:
  matchLabels: {{- include "ltq.labels" . | nindent 4 }}
volumeClaimTemplates:
  - metadata:
      name: data
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .root.Values.storageClassName }}
      storageClassName: {{ . }}
      {{- end }}
      resources:
        requests:
          storage: {{ $values.storage }}
{{- end }}

{{/* The fields of a pod's spec other than its container. */}}
{{- define "ltq.pod" -}}
{{- $values := index .root.Values .role -}}
# The variables of a Service named ltq, such as LTQ_PORT, would set options.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault
topologySpreadConstraints:
  - topologyKey: kubernetes.io/hostname
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "ltq.labels" . | nindent 8 }}
  {{- if .root.Values.zones }}
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    {{- if eq .role "coordinator" }}
    minDomains: 3
    {{- else }}
    # Lets the other zones grow while one is down.
    nodeTaintsPolicy: Honor
    {{- end }}
    labelSelector:
      matchLabels: {{- include "ltq.labels" . | nindent 8 }}
  {{- end }}
volumes:
  - name: tmp
    emptyDir: {}
  - name: config
    projected:
      defaultMode: 0440
      sources:
        - secret:
            name: {{ .root.Values.secretName }}
        {{- if eq .role "node" }}
        - configMap:
            name: {{ .root.Release.Name }}-node
        {{- end }}
{{- end }}

{{/* The fields that both containers have. Ends with the list env, which the caller continues. */}}
{{- define "ltq.container" -}}
{{- $values := index .root.Values .role -}}
name: {{ .role }}
image: {{ required "set image to the image built from deploy/Dockerfile" .root.Values.image | quote }}
resources: {{ toJson $values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
volumeMounts:
  - {name: data, mountPath: /var/lib/ltq}
  - {name: config, mountPath: /etc/ltq, readOnly: true}
  - {name: tmp, mountPath: /tmp}
env:
  - {name: LTQ_JAVA_OPTS, value: {{ $values.javaOptions | quote }}}
  {{- if .root.Values.zones }}
  - name: POD_ZONE
    valueFrom:
      fieldRef:
        fieldPath: metadata.labels['topology.kubernetes.io/zone']
  {{- end }}
{{- end }}

{{/* The headless Service and the disruption budget. */}}
{{- define "ltq.serviceAndBudget" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "ltq.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "ltq.labels" . | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "ltq.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "ltq.labels" . | nindent 6 }}
{{- end }}
