"""Each call that needs `rules` is logged with its arguments (docs/security.md, The audit log).

A consumer's query repeats one type 140 times before the type that matters. The call must be refused, or the log must show that
type and the consumer's other settings. CONTROL=1 does not repeat it.
"""

import json
import time
from pathlib import Path

from rig import CONTROL, expect, require, until
from scope_lib import secured_cluster

(node,) = secured_cluster(1)
padding = ",".join(['"' + "\\u0061" * 1024 + '"'] * (1 if CONTROL else 140))
body = '{"query":{"items":[{"types":[' + padding + ',"CardCharged"]}]},"orderBy":"wallet:"}'
status, answer = node.call("/v1/consumers/mail", body.encode(), timeout=30, method="PUT", by="rules")
require(status in (200, 400, 413), f"{status} {answer}")
if status == 200:
    require("CardCharged" in json.dumps(node.call("/v1/consumers/mail")[1]), "the consumer has another query")
    require(
        until(lambda: "Admin call PUT /v1/consumers/mail" in Path(node.log).read_text(), 10),
        "the call was not logged at all",
    )
    time.sleep(1)
    missing = [word for word in ("CardCharged", "wallet:") if word not in Path(node.log).read_text()]
    expect(not missing, f"the consumer was made, and the audit log lacks {missing}")
