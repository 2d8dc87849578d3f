# The image built from deploy/Dockerfile, with its tag. Required.
image: ""
imagePullSecrets: []

# An existing Secret with ca.pem, member.pem, member.key and operator-token.
secretName: ltq

# Spreads the pods over three or more zones, and passes each its zone from the pod label topology.kubernetes.io/zone.
# Kubernetes sets that label from version 1.35 on.
zones: true

# Empty for the default class, whose volumes must bind with WaitForFirstConsumer.
storageClassName: ""

node:
  replicas: 6
  # The content of node.properties; docs/operations/configuration.md lists the keys. Quote numbers.
  options: {}
  # Further JVM options.
  javaOptions: ""
  storage: 20Gi
  # The heap takes about half of the memory limit. A CPU limit would throttle the event loops.
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  nodeSelector: {}
  tolerations: []

coordinator:
  # 3 or 5. It cannot change after the installation.
  replicas: 3
  javaOptions: ""
  storage: 10Gi
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
