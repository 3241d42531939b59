"""`kestrel status` shows every member (docs/operations.md), and --json gives scripts the same result (docs/command-line.md).

n3 of three dies. The other two are restarted, as for an upgrade. `status --json` must still list n3, as not ready. Otherwise a script
that waits until every node is ready takes the cluster for whole.

With CONTROL=1 the other two are not restarted.
"""

import json

from consensus_lib import commit
from rig import CONTROL, KESTREL, cluster, expect, kestrel, ready, require
from upgrade_lib import roll_to, said

n1, n2, n3 = nodes = cluster(3, heap="256m")
require(commit(n1, "before"), "no commit")
n3.kill()
if not CONTROL:
    roll_to(KESTREL, n1, n2)
require(commit(n1, "after") and ready(n1, n2), "n1 and n2 do not serve")

print(kestrel("status", "--connect", n1.grpc).stdout)
status = kestrel("status", "--json", "--connect", n1.grpc)
require(status.returncode == 0, said(status))
listed = {node["node"]: node["ready"] for node in json.loads(status.stdout)["nodes"]}
expect(listed.get("n3") is False, f"n3 is dead, but by `status --json` the nodes and their readiness are {listed}")
