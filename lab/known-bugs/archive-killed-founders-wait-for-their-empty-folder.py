"""An `init` that was interrupted can be run again, and an ordinary restart does not wait for the archive.

Three restored voters with a new, empty archive folder are killed just as `init` founds their cluster. They keep their seal folders.
With CONTROL=1 they have no archive.
"""

import os
import subprocess
import time

from rig import (
    CONTROL,
    KESTREL,
    ROOT,
    Node,
    cluster,
    expect,
    kestrel,
    listening,
    ready,
    require,
)

(old,) = cluster(1, heap="256m")
require(old.append("A") and kestrel("backup", f"{ROOT}/backup", "--connect", old.grpc).returncode == 0, "no backup")
old.kill()

os.mkdir(f"{ROOT}/archive")
nodes = [Node(*([] if CONTROL else ["--archive", f"{ROOT}/archive"]), heap="256m") for _ in range(3)]
for node in nodes:
    require(kestrel("restore", f"{ROOT}/backup", "--data", node.data, "--parent-dead", "--no-rules").returncode == 0, "no restore")
    node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes)
    node.start()
require(listening(*nodes), "no nodes")

init = subprocess.Popen([KESTREL, "init", "--connect", nodes[0].grpc], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
deadline = time.monotonic() + 30
while os.path.exists(f"{nodes[0].data}/restored") and time.monotonic() < deadline:
    time.sleep(0.001)
for process in [*(node.process for node in nodes), init]:
    process.kill()
init.wait()
for node in nodes:
    node.process.wait()
    node.start()
require(listening(*nodes), "no nodes")

kestrel("init", "--connect", nodes[0].grpc)
expect(ready(*nodes, seconds=20), f"the founding does not finish: {nodes[0].status().get('waitingFor')}")
