"""A parked message holds up only later messages on its own order keys, and a stuck key's backlog takes none of a consumer's memory.

A strict consumer has 80 stuck keys, each with 300 messages behind it, and delivers all other keys. Two more consumers are then
created, and never used. A message on a new key must still be delivered. With CONTROL=1 those two are created first.
"""

import sys

from consumer_lib import Link, of_types
from rig import CONTROL, cluster, expect, leader_and_others, require

KEYS, BACKLOG, MAIL = 80, 300, "/v1/consumers/mail"
nodes = cluster(3, "--election-timeout-ms", 3000)
leader, successor, _ = leader_and_others(nodes)
call = Link(leader)


def create_others():
    for name in ("invoices", "statistics"):
        call.must(f"/v1/consumers/{name}", {"query": of_types("Other")}, "PUT")


def is_delivered(fan, seconds):
    position = call.must("/v1/append", {"events": [{"type": "Mail", "tags": [fan]}], "key": fan})["first"]
    messages = call.must(f"{MAIL}/receive", {"waitMillis": 1000 * seconds})["messages"]
    if messages:
        call.must(f"{MAIL}/ack", {"receipts": [messages[0]["receipt"]]})
    return [message["events"][0]["position"] for message in messages] == [position]


if CONTROL:
    create_others()
call.must(MAIL, {"query": of_types("Mail"), "orderBy": "fan:", "strict": True, "maxAttempts": 1}, "PUT")
for number in range(0, 1 + BACKLOG, 10):
    call.must(
        "/v1/group",
        {
            "members": [
                {"events": [{"type": "Mail", "tags": [f"fan:{fan}"]}], "key": f"{fan}-{number + i}"}
                for i in range(10)
                for fan in range(KEYS)
            ]
        },
    )
failed = 0
while failed < KEYS:
    messages = call.must(f"{MAIL}/receive", {"max": KEYS, "waitMillis": 20000})["messages"]
    require(messages, "the first messages did not come")
    failed += len(messages)
    call.must(f"{MAIL}/nack", {"receipts": [message["receipt"] for message in messages], "error": "no such address"})
require(call.must(MAIL)["parked"] == KEYS and is_delivered("fan:ada", 25), "other keys did not flow to begin with")

if not CONTROL:
    create_others()
if is_delivered("fan:bob", 20):
    sys.exit(0)

call.must("/v1/admin/transfer-leader", {"id": successor.id})
later = call.must(f"{MAIL}/receive", {"waitMillis": 15000})["messages"]
expect(
    False,
    f"a message on a key that nothing holds up was not delivered in 20 s; under a new leader it {'came' if later else 'did not come either'}. "
    f"The status: {call.must(MAIL)}",
)
