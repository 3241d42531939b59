"""An append of a documented size must commit on a node with 512 MiB of heap.

It has the most tags, and three rules cover each. Their balances are more than one request may hold.
"""
from rig import *

node, = cluster(1)
link = http.client.HTTPConnection(node.http, timeout=90)


def ask(method, path, body):
    link.request(method, f"{path}?timeoutMillis=60000", json.dumps(body))
    reply = link.getresponse()
    return reply.status, reply.read()[:200].decode()


for name in "abc":
    require(ask("PUT", f"/v1/rules/{name}", {"tagPrefix": "s", "taken": ["A"], "atMost": 1})[0] == 200, "no rule")
events = [{"type": "A", "tags": [f"s{event * 64 + tag}" for tag in range(64)]} for event in range(10_000)]
status, answer = ask("POST", "/v1/append", {"key": "k", "events": events})
expect(status == 200, f"{status} {answer}")
