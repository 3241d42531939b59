"""A token with --read-types learns nothing of the events of other types, in the rules that it checks either (docs/security.md, Scopes).
That is why its status has no tags, `top` is refused, and a closed key's tag is hidden.

The token may read only Mail*. No such event exists, so what it is told by /v1/admin/check-rule must not depend on the tags of
other events: it must neither quote one, nor let one be spelt out by counting. A refusal is right too.
CONTROL=1 appends the other events with no tags.
"""

import json
import string

from rig import CONTROL, expect, require, until
from scope_lib import add_token, secured_cluster

(node,) = secured_cluster(1)
add_token("mailer", "rules", "--read-types", "Mail*", "--append-types", "Mail*")
require(until(lambda: node.call("/v1/rules", by="mailer")[0] == 200), "the token is not in force")
SECRET = "patient:ada.lovelace@example.org"
require(
    node.call("/v1/append", {"events": [{"type": "Diagnosed", "tags": [] if CONTROL else [SECRET]}]})[0] == 200,
    "no event",
)
require(
    node.call("/v1/count", {"query": {"items": [{"tags": [SECRET]}]}}, by="mailer")[0] == 403,
    "the token reads everything",
)


def check(prefix):
    return node.call(
        "/v1/admin/check-rule", {"tagPrefix": prefix, "taken": ["MailSent"], "atMost": 1}, timeout=20, by="mailer"
    )[1]


spelt = ""
while letter := next((one for one in string.ascii_lowercase + ":.@" if check(spelt + one).get("checked")), None):
    spelt += letter
    if len(spelt) > len(SECRET):
        break

cards = [
    {"type": "Paid", "tags": [] if CONTROL else [f"card:4111-{event:04}-{tag:04}" for tag in range(60)]}
    for event in range(1000)
]
require(node.call("/v1/append?timeoutMillis=30000", {"events": cards}, 40)[0] == 200, "no events")
quoted = json.dumps(check("card:"))
expect(
    spelt != SECRET and "4111" not in quoted,
    f"a token that reads only Mail* spelt out '{spelt}', and was told {quoted[:200]}",
)
