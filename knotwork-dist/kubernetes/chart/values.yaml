# What kubernetes/build-image wrote, as your registry names it. Give each build a tag of its own.
image: ""
imagePullSecrets: []

# Secrets that hold the node folder and the worker folder of `knotwork credentials`.
credentials:
  node: knotwork-node
  worker: knotwork-worker

# The label that gives a machine's zone. Coordinators go only to machines that have it, so empty it if none do.
zoneLabel: topology.kubernetes.io/zone

coordinators:
  # This and the shards are for the life of the cluster. Five survive the loss of any two.
  count: 5
  stripes: 1
  # In each stripe
  shards: 5
  # No two of a stripe share a machine, and they are spread evenly over the zones. Turn it off only for a trial.
  spread: true
  data: {size: 100Gi, storageClass: ""}
  # The outside marks are how a coordinator knows an old copy of its data, so leave this volume out of snapshots.
  # Each commit waits for a sync there, so it must be as quick.
  marks: {size: 1Gi, storageClass: ""}
  cores: 4
  memory: 16Gi
  javaOptions: ""
  nodeSelector: {}
  tolerations: []

hubs:
  count: 0
  cores: 4
  memory: 8Gi
  javaOptions: ""
  nodeSelector: {}
  tolerations: []

workers:
  # The cluster's demand sets their number, between these two.
  least: 0
  most: 10
  # How long a worker that is not needed stays
  lingerSeconds: 300
  # How long a worker may take to finish its calls
  drainSeconds: 30
  # How many may be evicted or replaced at once
  maxUnavailable: 10%
  # Also its slots
  cores: 8
  memory: 24Gi
  javaOptions: ""
  nodeSelector: {}
  tolerations: []

# The address for clients
service:
  type: ClusterIP
