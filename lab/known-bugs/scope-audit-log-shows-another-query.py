"""Each call that needs `rules` is logged with its arguments (docs/security.md, The audit log).

Two consumers are made over gRPC, with different queries. In one the tag narrows both items, and in the other only the first. The
log's lines must differ in more than the name and the time. CONTROL=1 makes them over HTTP.
"""

from gate_lib import Grpc, field
from rig import CONTROL, expect, require, until
from scope_lib import secured_cluster

(node,) = secured_cluster(1)
first = {"types": ["SeatSold"], "tags": ["show:1"]}
queries = {
    "narrow": [first, {"types": ["CardCharged"], "tags": ["show:1"]}],
    "broad": [first, {"types": ["CardCharged"], "tags": []}],
}
logged = []
for name, items in queries.items():
    if CONTROL:
        node.call(f"/v1/consumers/{name}", {"query": {"items": items}}, method="PUT", by="rules")
    else:
        query = b"".join(
            field(1, field(1, item["types"][0]) + b"".join(field(2, tag) for tag in item["tags"])) for item in items
        )
        Grpc(node, "rules").call("kestrel.v1.Consumers/Put", field(1, name) + field(2, query))
    require(node.call(f"/v1/consumers/{name}")[0] == 200, "no consumer")

    def lines(name=name):
        return [line for line in open(node.log) if "Admin call" in line and name in line]

    expect(until(lines, 10), f"making {name} was not logged")
    logged.append(lines()[0].split("Admin call", 1)[1].replace(name, "NAME").strip())
expect(logged[0] != logged[1], f"two different queries were both logged as: {logged[0]}")
