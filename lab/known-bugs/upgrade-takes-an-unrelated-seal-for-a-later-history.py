"""A voter on the very disk that it last ran on serves after an upgrade.

On $PREVIOUS a sole voter sells a seat. Its folder is put aside, an unrelated cluster is founded at the same path and thrown away, and
the folder is put back. It is then started with this release. CONTROL=1 leaves the unrelated cluster out.
"""

import os
import shutil

import rig
from consensus_lib import commit, found, names
from rig import CONTROL, KESTREL, ROOT, cluster, expect, listening, ready, require

require(os.environ.get("PREVIOUS"), "set PREVIOUS to the launcher of d09e3105")
rig.KESTREL = os.environ["PREVIOUS"]
(node,) = cluster(1, heap="256m")
require(commit(node, "sold-to-ann"), "no commit")
node.stop()
os.rename(node.data, f"{ROOT}/aside")
if not CONTROL:
    found([node])
    node.stop()
    shutil.rmtree(node.data)
os.rename(f"{ROOT}/aside", node.data)
rig.KESTREL = KESTREL
node.start()
require(listening(node), "it does not start")
expect(ready(node, seconds=20), f"it does not serve, since {node.status().get('waitingFor')}")
expect(names(node) == ["sold-to-ann"], "the sale is gone")
print("it serves")
