"""/v1/explain gives the answer that the append would get (docs/api.md, Explaining an append).

Each body is explained and then appended, with nothing between. The explanation must name the answer, or refuse to explain.
CONTROL=1 uses the same follow-up as the first time, and a receipt that holds.
"""

from rig import CONTROL, cluster, expect, require, until

(node,) = cluster(1)
require(until(lambda: node.call("/v1/consumers/mail", {}, method="PUT")[0] == 200), "no consumer")
hold = {"events": [{"type": "SeatHeld", "tags": ["seat:A1"]}], "key": "hold-1"}
release = {"afterMillis": 300_000, "events": [{"type": "SeatReleased", "tags": ["seat:A1"]}]}
require(node.call("/v1/append", {**hold, "followUp": release})[0] == 200, "no hold")
messages = node.call("/v1/consumers/mail/receive", {"waitMillis": 5000})[1].get("messages")
require(messages, "no message")
receipt = messages[0]["receipt"]
if not CONTROL:
    require(node.call("/v1/consumers/mail/ack", {"receipts": [receipt]}) == (200, {"stale": []}), "not acknowledged")

bodies = {
    "a receipt": {"events": [{"type": "MailSent"}], "key": "mail-1", "ack": {"consumer": "mail", "receipt": receipt}},
    "a resend with a follow-up": {**hold, "followUp": release if CONTROL else {**release, "afterMillis": 600_000}},
}
if not CONTROL:
    bodies["a resend without its follow-up"] = hold
wrong = []
for what, body in bodies.items():
    explained, explanation = node.call("/v1/explain", body)
    status, answer = node.call("/v1/append", body)
    real = {
        200: "duplicate" if answer.get("duplicate") else "committed",
        409: "conflict",
        412: "declined",
        422: answer.get("kind"),
    }.get(status)
    require(real, f"{what} got {status}")
    if explained == 200 and explanation["wouldBe"] != real:
        wrong.append(f"{what}: explained as {explanation['wouldBe']}, answered {real}")
expect(not wrong, "; ".join(wrong))
