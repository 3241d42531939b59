"""An append of a documented size must commit on a node with 512 MiB of heap.

Its 8 MB of data are given as JSON values, which stay text, but ValueCounter charges for each comma in them as for a field.
"""
from rig import *

node, = cluster(1)
append = {"key": "k", "events": [{"type": "A", "data": [0] * 500_000}] * 8}
link = http.client.HTTPConnection(node.http, timeout=60)
link.request("POST", "/v1/append?timeoutMillis=30000", json.dumps(append, separators=(",", ":")))
reply = link.getresponse()
expect(reply.status == 200, f"{reply.status} {reply.read()[:200].decode()}")
