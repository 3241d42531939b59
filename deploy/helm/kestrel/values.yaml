# Required. Built from deploy/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# As given to `kestrel certs`. Default: the release's name. It cannot change later, and neither can the two below.
cluster: ""
clusterDomain: cluster.local
ports: {grpc: 50051, http: 50052, peer: 50053}

# Voters are spread evenly over at least so many zones, or stay Pending. Give 0 if your machines name no zone.
zones: 3
# Gains a leader in the zone of most writers. Off because each move back is a change of leader. See journal/zones.md.
leaderZone: ""

voters:
  # 3 or 5, or 1 to try things. After a change, run `kestrel member add`; before one, `kestrel member remove`.
  count: 5
  # Turn it off only to try things: one machine's failure can then stop the cluster.
  oneToAMachine: true
  storage: {size: 500Gi, className: ""}
  # The heap is a quarter of the memory's limit. A limit on the processor would pause a leader.
  resources:
    requests: {cpu: 4, memory: 16Gi}
    limits: {memory: 16Gi}
  # Further options of `kestrel node`.
  extraArgs: []
  nodeSelector: {}
  tolerations: []

# Further pods of the voters' set, with the same settings. One takes the place of a voter that stays silent.
spares:
  # Each needs a machine of its own. Default: beside five voters, 1 in a new release, and in an upgrade as many as it has. Otherwise 0.
  count: null
  # 0 leaves every swap to `kestrel member replace`.
  replaceAfterSeconds: 300
  # A pod whose voter was replaced comes back as a spare, under an id that no node has had. Delete its claim too.
  # For example: {tickets-voter-2: tickets-voter-2b}
  newIds: {}

replicas:
  count: 0
  # Such as 7d or 100GB. Gains a small disk. Off because older events are then read from the archive or a parent, more
  # slowly. Set it where most reads are of recent events. See journal/small-replicas.md.
  keepLocal: ""
  storage: {size: 500Gi, className: ""}
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  extraArgs: []
  nodeSelector: {}
  tolerations: []

tls:
  # Required. A Secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. All voters share it, so its
  # certificate must name urn:kestrel:role:voter, as one from `kestrel certs --voter` does.
  secretName: ""
  # The same for the read replicas, from `kestrel certs --replica`. Required if there are any.
  replicasSecretName: ""
tokens:
  # Required. A Secret whose key `tokens` is that file of `kestrel certs`.
  secretName: ""
# Saves making those two. Off because whoever reaches a pod can then read and change everything. Turn it on only where
# you trust the whole network. See journal/security.md.
insecure: false

archive:
  # Such as s3://acme-backups/tickets. Gains a continuous backup. Off only because it needs a bucket: set it for any
  # cluster whose events matter. See journal/archive.md.
  url: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, unless the service account has a role.
  secretName: ""
serviceAccount:
  annotations: {}

seal:
  # A folder in the machines' memory, such as /run/kestrel. Gains a seal that outlasts the pod, and not only the
  # container. Off because it needs a hostPath and an init container that runs as root. Set it if your policies allow
  # those, and the voters' disks are local. See journal/kubernetes.md.
  hostPath: ""

# The pods mount their volumes and run no node, so that you can restore into them. Set it only for that. See
# journal/kubernetes.md.
idle: false

# For every node, as in a container's spec.
extraEnv: []
podAnnotations: {}
