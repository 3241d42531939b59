"""A small node "takes about 900 connections" (docs/replicas.md), and idle ones must get no call refused.

600 HTTP clients each make one call to the read replica of `kestrel up`, and keep their connection, as a pool does. A new client then
appends. With CONTROL=1 they are 300."""

import atexit
import json
import socket
from pathlib import Path

from rig import BASE_PORT, CONTROL, ROOT, Node, expect, kestrel, require, until

atexit.register(kestrel, "down", "--dir", f"{ROOT}/up")
require(kestrel("up", "--nodes", 1, "--replicas", 1, "--dir", f"{ROOT}/up", "--base-port", BASE_PORT, "--detach", timeout=900).returncode == 0, "no cluster")
replica = Node()
replica.http = json.loads(Path(f"{ROOT}/up/cluster.json").read_text())["nodes"][-1]["http"]
require(replica.call("/v1/append", {"events": [{"type": "First"}]})[0] == 200, "no append")
links, served = [], 0
for _ in range(300 if CONTROL else 600):
    links.append(socket.create_connection(("127.0.0.1", int(replica.http.rsplit(":", 1)[1])), 10))
    links[-1].sendall(b"GET /v1/rules HTTP/1.1\r\nHost: localhost\r\n\r\n")
    served += links[-1].recv(4000)[9:12] == b"200"
print(served, "were served")
expect(until(lambda: replica.call("/v1/append", {"events": [{"type": "SeatSold"}]})[0] == 200, 3), f"beside {served} idle connections every append is refused")
