"""Two messages of one order key never run at once, unless a worker has been silent for 15 s (docs/consumers.md).

This worker confirms its handler every second, but other callers' waiting receives fill the node's memory, so it is refused.
With CONTROL=1 there are no such callers.
"""

import http.client
import json
import resource
import selectors
import socket
import time

from rig import CONTROL, cluster, expect, require, until

MAIL = "/v1/consumers/mail"
WAIT = b'{"waitMillis":40000}'
WAITING_RECEIVE = b"POST /v1/consumers/idle/receive?timeoutMillis=50000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"

most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
require(most_files >= 12_000, "too few open files are allowed")
resource.setrlimit(resource.RLIMIT_NOFILE, (12_000, most_files))
(node,) = cluster(1, heap="64m")
for name, kind in (("mail", "Sold"), ("idle", "Never")):
    consumer = {"query": {"items": [{"types": [kind]}]}, "orderBy": "fan:", "ackWithinMillis": 120_000}
    require(node.call(f"/v1/consumers/{name}", consumer, method="PUT")[0] == 200, "no consumer")
for key in "ab":
    require(node.call("/v1/append", {"events": [{"type": "Sold", "tags": ["fan:ada"]}], "key": key})[0] == 200, "no sale")
receipt = node.call(MAIL + "/receive", {"waitMillis": 3000, "worker": "w1"})[1]["messages"][0]["receipt"]
worker = http.client.HTTPConnection(node.http, timeout=3)


def confirm():
    worker.request("POST", MAIL + "/confirm", json.dumps({"worker": "w1", "receipts": [receipt]}))
    reply = worker.getresponse()
    reply.read()
    return reply.status


def crowd(seconds):
    """A caller that is refused makes way for a new one."""
    end = time.time() + seconds
    while time.time() < end:
        for refused, _ in callers.select(0.002):
            callers.unregister(refused.fileobj).fileobj.close()
        if not CONTROL and len(callers.get_map()) < 10_000:
            link = socket.create_connection(("127.0.0.1", node.port + 1), 5)
            link.sendall(WAITING_RECEIVE % (len(WAIT), WAIT))
            callers.register(link, selectors.EVENT_READ)


require(confirm() == 200, "no confirmation")
mailed = {"events": [{"type": "Mailed"}], "key": "mailed", "ack": {"consumer": "mail", "receipt": receipt}}
require(node.call("/v1/append", mailed)[0] == 200, "no acknowledgement")
callers, answers = selectors.DefaultSelector(), []
for _ in range(35):
    crowd(1)
    answers.append(confirm())
print("the confirmations got", answers)
for caller in callers.get_map().values():
    caller.fileobj.close()

require(until(lambda: confirm() == 200), "the overload did not end")
status, answer = node.call(MAIL + "/receive", {"waitMillis": 2000, "worker": "w2"})
require(status == 200, f"the second worker got {status}")
expect(not answer["messages"], "the next message of fan:ada went out beside a running handler")
