"""A node serves, or exits with 1 if it cannot start and 2 for wrong options (docs/operations.md).

The path of its data folder has an emoji, which is a character beyond U+FFFF. The node must sell a seat and still have it after a restart,
or else refuse the folder as it starts. With CONTROL=1 the path has an umlaut and a Chinese character in its place.
"""

import sys
from pathlib import Path

from rig import CONTROL, ROOT, Node, expect, kestrel, ready, require, until

node = Node()
node.data, node.voters = f"{ROOT}/tickets-{'ü票' if CONTROL else '🎫'}/data", f"{node.id}={node.peer}"
kestrel("--help", timeout=900)
node.start()
require(until(lambda: not node.runs() or "node" in node.status()), "the node neither started nor exited")
logged = lambda: Path(node.log).read_text(errors="replace").splitlines()
if not node.runs():
    require(
        not CONTROL and any("tickets-" in line or "--data" in line for line in logged()),
        f"it exited for another reason: {logged()[-3:]}",
    )
    expect(node.process.returncode in (1, 2), f"exit code {node.process.returncode}: {logged()[-1]}")
    sys.exit(0)
require(kestrel("init", "--connect", node.grpc).returncode == 0, "no cluster")
serves = ready(node, seconds=30) and node.append("SeatSold")
expect(
    serves,
    f"the node runs, but serves nothing: '{node.status().get('waitingFor')}' It has logged {len(logged())} lines, such as: {logged()[-1]}",
)
node.stop()
node.start()
expect(ready(node) and len(node.events()) == 1, f"it does not serve the sale after a restart: {logged()[-1]}")
