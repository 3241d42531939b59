"""Routes and fields are those of docs/api.md and of the OpenAPI file that each node serves. Needs PyYAML.

A client that is generated from that file sends only the fields of its schemas, and may send any that is not read-only. So `Limit` must
have each field of a summing limit that the node takes, and the node must take each field of `Consumer`. CONTROL=1 leaves `sum` out of both.
"""

import importlib
import urllib.request

from rig import CONTROL, cluster, expect, require

yaml = importlib.import_module("yaml")  # after rig, so that its absence gives no verdict
(node,) = cluster(1)
served = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{node.http}/v1/openapi.yaml")
schemas = yaml.safe_load(served)["components"]["schemas"]
wrong = []

limit = {
    "taken": {"items": [{"types": ["CardCharged"], "tags": ["card:9"]}]},
    "atMost": 100,
    **({} if CONTROL else {"sum": True}),
}
charge = lambda key, amount, limit: node.call(
    "/v1/append",
    {
        "events": [{"type": "CardCharged", "tags": ["card:9"], "amounts": {"card:9": amount}}],
        "limits": [limit],
        "key": key,
    },
)
require(charge("first", 60, limit)[0] == 200, "the node does not take the limit")
if lacking := limit.keys() - schemas["Limit"]["properties"].keys():
    status = charge("second", 60, {name: limit[name] for name in limit.keys() - lacking})[0]
    wrong.append(
        f"Limit lacks {sorted(lacking)}. Without that, a second charge of 60 under a limit of 100 gets {status}"
    )

samples = {"query": {"items": []}, "after": 0, "orderBy": "fan:"}
for name, schema in schemas["Consumer"]["properties"].items():
    value = samples.get(name, schema.get("default", False if schema.get("type") == "boolean" else None))
    if value is None or schema.get("readOnly") or CONTROL and name == "sum":
        continue
    status, answer = node.call(f"/v1/consumers/with-{name}", {name: value}, method="PUT")
    require(status in (200, 400), f"creating a consumer got {status} {answer}")
    if status == 400:
        wrong.append(f"Consumer has {name}, but the node answers {answer}")
expect(not wrong, "\n".join(wrong))
