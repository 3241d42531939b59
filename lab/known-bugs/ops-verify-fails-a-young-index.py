"""`verify --data` calls a folder DAMAGED whose node was killed while it created its index. CONTROL=1: it is killed 3 s later."""
import os, time
from rig import *

node = Node(heap="256m")
node.start()
deadline = time.time() + 120
while not os.path.isdir(f"{node.data}/index") or not os.listdir(f"{node.data}/index"):
    require(time.time() < deadline, "no index")
    time.sleep(0.001)
time.sleep(3 if os.environ.get("CONTROL") else 0)
node.kill()
check = kestrel("verify", "--data", node.data)
expect(check.returncode == 0, check.stdout)
