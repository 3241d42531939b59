"""Each setting is also a flag and a variable (docs/operations.md), and "Flags win" (`kestrel node --help`).

A node gets --no-compression as a flag, and `no-compression = true` in its file. Another gets the flag and KESTREL_NO_COMPRESSION=true.
Neither may compress a segment. A third node has none of them, and shows how soon that would happen.

With CONTROL=1 the two do not get the flag.
"""

import os
import time

from consensus_lib import found
from disk_lib import fill, is_compressed, segments
from rig import CONTROL, ROOT, Node, expect, require, until

os.environ.setdefault("KESTREL_AOT", "off")  # no node trains a cache beside the case
with open(f"{ROOT}/settings", "w") as file:
    file.write("no-compression = true\n")
soon, flag = ["--segment-mib", 1, "--compress-after-minutes", 0], [] if CONTROL else ["--no-compression"]
by_file, by_variable = Node(*soon, "--config", f"{ROOT}/settings", *flag, heap="256m"), Node(*soon, *flag, heap="256m")
by_variable.env = {"KESTREL_NO_COMPRESSION": "true"}
plain = Node(*soon, heap="256m")
for node in by_file, by_variable, plain:
    found([node])
    fill(node, 400, data=os.urandom(10_000).hex())

compresses = lambda node: any(is_compressed(file) for file in segments(node))
require(until(lambda: compresses(plain), 90), "the plain node compresses nothing")
time.sleep(10)
wrong = [where for where, node in (("the file", by_file), ("the environment", by_variable)) if compresses(node)]
expect(
    not wrong, f"segments were compressed, though no-compression was given both as a flag and in {' or '.join(wrong)}"
)
