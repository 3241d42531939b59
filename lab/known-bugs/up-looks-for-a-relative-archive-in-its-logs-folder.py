"""`KESTREL_ARCHIVE=archive kestrel up` says "ready" and archives nothing: its nodes look for DIR/logs/archive. CONTROL=1 gives the whole path."""

import os
import sys

from ops_lib import archived_position, folder
from rig import BASE_PORT, CONTROL, ROOT, SEALS, expect, kestrel, require, until

archive = folder("archive")
kestrel("--help", timeout=900)
os.chdir(ROOT)
os.environ.update(KESTREL_ARCHIVE=archive if CONTROL else "archive", KESTREL_SEAL_DIR=SEALS)
try:
    up = kestrel("up", "--nodes", 1, "--base-port", BASE_PORT, "--detach")
    if up.returncode == 2 and not CONTROL:
        sys.exit(0)  # refusing a relative path is a fix too
    require(up.returncode == 0 and kestrel("append", "SeatSold", "--dir", "data").returncode == 0, up.stderr)
    archived = until(lambda: archived_position(archive) == 1, 12)
    status = kestrel("status", "--dir", "data").stdout.strip().splitlines()[-1]
finally:
    kestrel("down")
expect(archived, f"up ended with 0, and nothing reaches ./archive, which exists. Status: {status}")
