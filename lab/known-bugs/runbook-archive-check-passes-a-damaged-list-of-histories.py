"""`backup --check` is what finds damage in an archive, and a cluster's id lasts through a restore with --parent-dead.

A cluster is in its second history, and its applications have its address list. One bit flips in its archive's object under
`histories/`. The archive is checked as docs/archive.md says. The check must name the damage. If it passes, the cluster is restored from
that archive with --parent-dead, and the address list must still lead to it.

With CONTROL=1 no bit flips.
"""

import glob
import os
import time

from promote_lib import archived, folder, found, said, spoil
from rig import CONTROL, cluster, expect, kestrel, ready, require, until
from runbook_lib import address_list, commit, restore_on
from views_lib import back_up, restore

(node,) = cluster(1, heap="256m")
commit(node, "SeatSold", "seat:A1", "fan:ada")
back_up(node)
archive = folder("archive")
node.options = ["--archive", archive, "--archive-interval-ms", 300]
restore(node, "--parent-dead")
last = commit(node, "SeatSold", "seat:A2", "fan:bo")
require(until(lambda: archived(node) == last), "nothing was archived")
addresses = address_list(node)

lists = glob.glob(f"{archive}/*/histories/*")
require(lists, "the archive has no list of histories")
if not CONTROL:
    os.chmod(lists[0], 0o600)
    spoil(lists[0], os.path.getsize(lists[0]) // 2)
time.sleep(3)
check = kestrel("backup", archive, "--check")
print("the check:", said(check))
require(check.returncode == 0 or not CONTROL, "a sound archive fails the check")
if check.returncode == 0:
    restore_on([node], archive, "--parent-dead")
    require(found([node]).returncode == 0 and ready(node), "no restored cluster")
    read = kestrel("read", "--count", "--connect", addresses)
    expect(
        read.returncode == 0, f"the check passed the archive, yet the restored cluster has lost its id: {said(read)}"
    )
