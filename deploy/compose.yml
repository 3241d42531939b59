# UNTESTED: there was no Docker engine where this was written.
#
# Three nodes to try things on, with no TLS and no tokens, so their ports are published only to this machine.
#
#   ./kestrel dist && docker build -t kestrel -f deploy/Dockerfile dist
#   docker compose -f deploy/compose.yml up --detach
#   docker compose -f deploy/compose.yml exec n1 kestrel init       once
#
# The console is then at http://127.0.0.1:50052/. gRPC clients belong on this network, where the nodes' names resolve.
name: kestrel

x-node: &node
  image: kestrel
  restart: unless-stopped
  stop_grace_period: 30s
  mem_limit: 2g

x-settings: &settings
  KESTREL_CLUSTER: compose
  KESTREL_VOTERS: n1=n1:50053,n2=n2:50053,n3=n3:50053
  KESTREL_GRPC: 0.0.0.0:50051
  KESTREL_HTTP: 0.0.0.0:50052
  KESTREL_PEER: 0.0.0.0:50053
  KESTREL_INSECURE: "true"
  # A container's /dev/shm ends with it, so here each restart counts as a reboot. See "The seal" in docs/membership.md.

services:
  n1:
    <<: *node
    environment: {<<: *settings, KESTREL_ID: n1}
    volumes: ["n1:/var/lib/kestrel"]
    ports: ["127.0.0.1:50052:50052"]
  n2:
    <<: *node
    environment: {<<: *settings, KESTREL_ID: n2}
    volumes: ["n2:/var/lib/kestrel"]
    ports: ["127.0.0.1:50055:50052"]
  n3:
    <<: *node
    environment: {<<: *settings, KESTREL_ID: n3}
    volumes: ["n3:/var/lib/kestrel"]
    ports: ["127.0.0.1:50058:50052"]

volumes: {n1: {}, n2: {}, n3: {}}
