"""A voter whose log/ is a mount point must catch up like any other: a copy that fails may cost only time.

It is emptied while the others hold twenty segments, of data that does not compress. At first entries reach it so slowly
that only a copy of files can bring it most of them; a control without the mount shows that one does. Needs root.
"""

import atexit
import os
import subprocess
from collections.abc import Callable

from disk_lib import cluster_with_slow_replay, incompressible, last_words, segments
from rig import expect, leader_and_others, require, until

SLOW_SECONDS, SLOW_RATE = 30, 150_000  # a quarter of the log at most

nodes, limit = cluster_with_slow_replay("--segment-mib", 1)
leader, _, victim = leader_and_others(nodes)
victim.wipe()
while len(segments(leader)) < 20:
    batch = {"events": [{"type": "T", "data": incompressible(500)} for _ in range(200)]}
    require(until(lambda batch=batch: leader.call("/v1/append", batch)[0] == 200, 30), "an append failed")


def has_copied() -> bool:
    return len(segments(victim)) >= 15


limit(victim, SLOW_RATE)
victim.start()
require(until(has_copied, SLOW_SECONDS), "even without a mount, the follower copied no segments")
victim.wipe()

point = f"{victim.data}/log"
os.makedirs(point, mode=0o700)
mounted = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "log", point], check=False)
require(mounted.returncode == 0, "cannot mount")


@atexit.register
def unmount() -> None:
    victim.kill()
    subprocess.run(["umount", point], check=False)


def lives_until(condition: Callable[[], object], seconds: int) -> object:
    until(lambda: not victim.runs() or condition(), seconds)
    expect(victim.runs(), f"it has stopped: {last_words(victim, 2)}")
    return condition()


victim.start()
require(lives_until(lambda: victim.status().get("leader"), 60), "it does not hear of a leader")
# It may do without a copy, once it has had as good a chance of one as the control.
require(lives_until(has_copied, SLOW_SECONDS) or len(segments(victim)) < 10, "the entries were not held back")
limit(victim, None)
expect(lives_until(lambda: victim.status().get("ready"), 60), "it does not become ready")
