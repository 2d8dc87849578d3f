apiVersion: v2
name: ltq
description: A link traversal query engine, with its nodes and coordinators spread over availability zones
version: 0.4.0
kubeVersion: ">=1.30.0-0"
