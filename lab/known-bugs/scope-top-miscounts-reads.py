"""`top` counts every valid call, up to 2,000 a second (docs/top.md).

Ten reads are made within one period of /v1/top, which must then show about ten a second: over UmaDB's protocol, and over HTTP with
five queries in each. CONTROL=1 makes the same reads with Kestrel's own gRPC calls.
"""

import json
import threading
import time

from gate_lib import Grpc, field
from rig import CONTROL, expect, require
from scope_lib import secured_cluster, token

(node,) = secured_cluster(1)
require(node.call("/v1/append", {"events": [{"type": "Sold", "tags": ["seat:A1"]}]})[0] == 200, "no append")
grpc, link, query = Grpc(node, "read"), node.link(), field(1, field(1, field(2, "seat:A1")))


def over_http():
    body = json.dumps({"queries": [{"query": {"items": [{"tags": ["seat:A1"]}]}}] * 5})
    link.request("POST", "/v1/read", body, {"Authorization": f"Bearer {token('read')}"})
    return link.getresponse().read()


def counted(read):
    """The reads a second that are shown, from a period that certainly held all ten."""
    for _ in range(20):
        report = {}
        asker = threading.Thread(target=lambda report=report: report.update(node.call("/v1/top")[1]))
        began = time.time()
        asker.start()
        time.sleep(0.4)
        require(all(b"seat:A1" in read() for _ in range(10)), "a read failed")
        in_time = time.time() - began < 0.95
        asker.join()
        if in_time and time.time() - began < 1.25 and "tokens" in report:
            return sum(each["readsPerSecond"] for each in report["tokens"] if each["name"] == "read")
    require(False, "the machine is too busy")


if CONTROL:
    reads = {
        "Scan": lambda: grpc.call("kestrel.v1.Store/Scan", field(1, query)),
        "Read": lambda: grpc.call("kestrel.v1.Store/Read", field(1, query) * 5),
    }
else:
    reads = {"UmaDB": lambda: grpc.call("umadb.v1.DCB/Read", query), "HTTP with five queries": over_http}
shown = {name: counted(read) for name, read in reads.items()}
expect(all(7 <= count <= 13 for count in shown.values()), f"ten reads were counted as {shown}")
