apiVersion: v2
name: knotwork
description: Coordinators, hubs and workers of a Knotwork cluster
version: 1.0.0
kubeVersion: ">=1.30.0-0"
