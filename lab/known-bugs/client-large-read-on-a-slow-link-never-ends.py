"""A call has its whole timeout, 10 s by default (docs/client.md: When things fail). An application's link to a healthy cluster
carries 8 Mbit/s, so a read of 4 MB takes four seconds, as one plain request over that link shows. The clients must answer it too.

CONTROL=1 makes the link fast."""

import http.client
import json
import socket
import threading
import time

from client_lib import python_client, run_java
from rig import CONTROL, Node, expect, kestrel, listening, ready, require

BYTES_A_SECOND = 1_000_000
link, free_at = threading.Lock(), 0


def relay(source, target, slow):
    """All connections share the one link."""
    global free_at
    try:
        while data := source.recv(10_000):
            if slow:
                with link:
                    free_at = due = max(free_at, time.time() - 0.02) + len(data) / BYTES_A_SECOND
                time.sleep(max(0, due - time.time()))
            target.sendall(data)
    except OSError:
        pass
    target.close()


def serve(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in ((near, far, False), (far, near, not CONTROL)):
            threading.Thread(target=relay, args=ends, daemon=True).start()


def over_the_link(port):
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port + 10)), port), daemon=True).start()
    return f"127.0.0.1:{port + 10}"


nodes = [Node() for _ in range(3)]
kestrel("--help", timeout=900)
for node in nodes:
    node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes)
    node.options = ["--advertise-grpc", over_the_link(node.port)]
    node.start()
require(
    listening(*nodes) and kestrel("init", "--connect", nodes[0].grpc).returncode == 0 and ready(*nodes), "no cluster"
)
require(
    nodes[0].call("/v1/append", {"events": [{"type": "PlanDrawn", "data": "x" * 100_000}] * 40})[0] == 200, "no append"
)
address = nodes[0].options[1]

plain, began = http.client.HTTPConnection(over_the_link(nodes[0].port + 1), timeout=30), time.time()
plain.request("POST", "/v1/read", json.dumps({"query": {"items": []}}), {"Content-Type": "application/json"})
require(
    len(json.load(plain.getresponse())["events"]) == 40 and time.time() - began < 6, "the machine is too slow to judge"
)
print(f"one plain request: {time.time() - began:.1f} s")

k = python_client()
with k.Client(address) as client:
    try:
        outcomes = {"Python": str(len(client.read().events))}
    except k.Refused as refused:
        outcomes = {"Python": repr(refused)}
time.sleep(0 if CONTROL else 5)
outcomes["Java"] = run_java(__file__, address)["events"]
failed = {name: outcome for name, outcome in outcomes.items() if outcome != "40"}
expect(not failed, f"the read failed: {failed}")
