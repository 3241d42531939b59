"""`kestrel up` resumes the cluster in its folder (docs/command-line.md), and every build reads the folders of all earlier ones
(docs/upgrading.md).

The previous release's `up` runs three voters. n3 is removed, and the nodes are killed just after that, before their next checkpoint.
This build's `up` must resume the cluster. It gets two tries.

With CONTROL=1 the nodes are killed three seconds later. Needs EARLIER.
"""

import json
import os
import signal
import time
from pathlib import Path

from consensus_lib import commit, lead, names, standing
from rig import BASE_PORT, CONTROL, Node, expect, require
from upgrade_lib import LocalCluster, previous_release

earlier, local, n1 = previous_release(), LocalCluster(), Node()  # n1 only has the addresses of the first node
require(local.up("--base-port", BASE_PORT, launcher=earlier) == 0, f"no cluster: {local.said()}")
pids = [node["pid"] for node in json.loads(Path(f"{local.dir}/cluster.json").read_text())["nodes"]]
lead(n1)
time.sleep(2.5)
require(commit(n1, "sold"), "no commit")  # brings a checkpoint at once, and the next a second later
time.sleep(0.2)
removal = n1.call("/v1/admin/remove-voter", {"id": "n3"})
time.sleep(3 if CONTROL else 0)
for pid in pids:
    os.kill(pid, signal.SIGKILL)
require(removal[0] == 200, f"n3 was not removed: {removal}")

for _ in range(2):
    local.down()
    if (ended := local.up(seconds=40)) == 0:
        break
    require(ended is not None or standing(n1), "n1 did not start")
expect(
    ended == 0 and names(n1) == ["sold"],
    f"`up` does not resume the cluster: {n1.status().get('waitingFor') or local.said()}",
)
