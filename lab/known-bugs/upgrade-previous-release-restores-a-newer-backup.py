"""A release must refuse a backup that is too new for it. Format 5 keeps a batch's layout, and a backup notes no format, so
d09e3105 restores it with exit code 0. PREVIOUS names its launcher. CONTROL=1 holds the cluster at format 4."""

import os
import subprocess

from rig import CONTROL, ROOT, cluster, expect, kestrel, require

previous = os.environ.get("PREVIOUS")
require(previous, "set PREVIOUS to the launcher of d09e3105")
(node,) = cluster(1, *(["--max-entry-format", 4] if CONTROL else []))
require(node.append("sale"), "no sale")
require(kestrel("consumer", "create", "mail", "--connect", node.grpc).returncode == 0, "no consumer")
require(kestrel("backup", f"{ROOT}/backup", "--connect", node.grpc).returncode == 0, "no backup")

restore = subprocess.run([previous, "restore", f"{ROOT}/backup", "--data", f"{ROOT}/restored"], check=False)
expect((restore.returncode == 0) == bool(CONTROL), f"the previous release's restore exits with {restore.returncode}")
