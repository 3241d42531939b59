"""The flags that `up` gives a replica keep it within 200 MiB, at a few thousand appends a second. A fleet of small replicas is to be
given the archive (docs/membership.md). Needs a checkout, for `kestrel bench`.

The replica of `kestrel up` is started again with --keep-local, and the archive is a bucket. The on-sale runs at 2,000 appends a second
for about 70 seconds. Four readers then read old events from the replica for 30 seconds. Its resident memory must never pass 200 MiB.
With CONTROL=1 the archive is a folder.
"""

import http.client
import http.server
import io
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from commit_lib import is_alive, up_with_a_replica
from consumer_lib import Link, in_background
from rig import (
    BASE_PORT,
    CONTROL,
    KESTREL,
    ROOT,
    crashed,
    expect,
    kestrel,
    ready,
    require,
    until,
)
from s3_lib import Bucket
from specs_lib import end_children, spawn

server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 20), Bucket)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
os.makedirs(folder := f"{ROOT}/archive")
os.environ["KESTREL_ARCHIVE"] = folder if CONTROL else Bucket.place
voter, replica, listed = up_with_a_replica()
sys.excepthook = lambda *error: (end_children(), kestrel("down", "--dir", f"{ROOT}/up"), crashed(*error))
os.kill(listed["pid"], signal.SIGTERM)
require(until(lambda: not is_alive(listed["pid"])), "the replica did not stop")
with open(listed["log"], "a") as output:
    small = spawn(*listed["command"], "--keep-local", "8MB", stdout=output, stderr=subprocess.STDOUT)
require(ready(voter, replica), "the replica is not ready")

load = spawn(
    KESTREL,
    "bench",
    "onsale",
    "--rate",
    2000,
    "--seconds",
    150,
    "--warm-up",
    1,
    "--no-floor",
    "--connect",
    voter.grpc,
    "--reports",
    f"{ROOT}/reports",
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    cwd=ROOT,
    env={**os.environ, "KESTREL_JAVA_OPTS": "-Xms1g -Xmx1g"},
)
require(until(lambda: voter.status().get("head", 0) > 260_000, 150), "the on-sale was too slow")
load.terminate()
local = lambda: replica.status().get("details", {}).get("localLog", {})
require((first := local().get("firstPosition", 0)) > 100_000, f"the replica has dropped too little: {local()}")


def read_old_events(end):
    call = Link(replica)
    while time.time() < end:
        call("/v1/read", {"query": {"items": []}, "after": random.randrange(first - 100), "limit": 20})
        time.sleep(0.02)


for reader in [in_background(read_old_events, time.time() + 30) for _ in range(4)]:
    reader.join()
expect(small.poll() is None, f"the replica ended with {small.returncode}")
require(local().get("archiveBytes", 0) > 1 << 20, f"the archive was not read: {local()}")
(peak,) = (
    int(line.split()[1]) / 1024
    for line in io.StringIO(Path(f"/proc/{small.pid}/status").read_text())
    if line.startswith("VmHWM")
)
print(outcome := f"the replica's resident memory reached {peak:.0f} MiB")
expect(peak <= 200, outcome)
