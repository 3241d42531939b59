"""`/v1/explain` takes the body of an append, and must give the answer that the append would get.

Each body is explained and then sent, with nothing else going on. One carries a receipt that has ended, which the store declines.
Two repeat a committed key with another follow-up or with none, which the store calls a reused key. A clear refusal to explain passes.
CONTROL=1 sends a receipt that holds, and the same follow-up.
"""

from rig import CONTROL, cluster, expect, require

(node,) = cluster(1)
wrong = []


def compare(what, body):
    status, explained = node.call("/v1/explain", body)
    require(status in (200, 400, 422), f"explain: {status} {explained}")
    sent, answer = node.call("/v1/append", body)
    require(sent in (200, 409, 412, 422), f"append: {sent} {answer}")
    real = ("duplicate" if answer["duplicate"] else "committed") if sent == 200 else answer.get("kind", answer["error"])
    print(f"{what}: explained as {explained.get('wouldBe')}, answered {real}")
    if status == 200 and explained["wouldBe"] != real:
        wrong.append(f"{what} was explained as {explained['wouldBe']}, and then got {sent} {real}")


require(
    node.call("/v1/consumers/tickets", {"query": {"items": [{"types": ["SeatSold"]}]}}, method="PUT")[0] == 200,
    "no consumer",
)
require(
    node.call("/v1/append", {"events": [{"type": "SeatSold", "tags": ["seat:A1"]}], "key": "sale"})[0] == 200, "no sale"
)
messages = node.call("/v1/consumers/tickets/receive", {"waitMillis": 5000})[1].get("messages")
require(messages, "no message")
receipt = messages[0]["receipt"]
if not CONTROL:
    require(node.call("/v1/consumers/tickets/ack", {"receipts": [receipt]})[0] == 200, "no acknowledgement")
compare(
    "an append with a receipt",
    {
        "events": [{"type": "TicketIssued", "tags": ["seat:A1"]}],
        "key": "ticket",
        "ack": {"consumer": "tickets", "receipt": receipt},
    },
)

release = {"afterMillis": 300_000, "events": [{"type": "SeatReleased", "tags": ["seat:A2"]}]}
hold = {"events": [{"type": "SeatHeld", "tags": ["seat:A2"]}], "key": "hold", "followUp": release}
compare("a hold", hold)
compare("a repeat with a follow-up", hold if CONTROL else {**hold, "followUp": {**release, "afterMillis": 600_000}})
if not CONTROL:
    compare("a repeat with no follow-up", {**hold, "followUp": None})
expect(not wrong, "; ".join(wrong))
