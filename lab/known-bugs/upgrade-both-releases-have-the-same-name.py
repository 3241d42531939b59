"""In an upgrade, `kestrel status` shows each voter "with its new release", and a node that is too old names the release that it needs
(docs/upgrading.md). So the two releases must have different names.

Three voters run the previous release, and n1 is upgraded. `kestrel status` must tell its release from the others'.

With CONTROL=1 no voter is upgraded, and all must show the same. Needs EARLIER.
"""

import json

from rig import CONTROL, KESTREL, expect, kestrel, require
from upgrade_lib import cluster_on, previous_release, roll_to, said

n1, n2, n3 = cluster_on(previous_release(), 3)
if not CONTROL:
    roll_to(KESTREL, n1)
status = kestrel("status", "--json", "--connect", f"{n1.grpc},{n2.grpc},{n3.grpc}")
releases = {node["node"]: node.get("details", {}).get("release") for node in json.loads(status.stdout)["nodes"]}
require(len(releases) == 3 and all(releases.values()), said(status))
expect(len(set(releases.values())) == (1 if CONTROL else 2), f"only n1 is upgraded, and the releases are {releases}")
