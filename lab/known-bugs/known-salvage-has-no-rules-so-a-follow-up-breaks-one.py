"""A follow-up that is salvaged and imported fires under the rules of its source. Fixed, so this must pass.

A rule lets a seat sell once. A follow-up would sell it to Bo, but Ada buys it first. The imported follow-up has the time that it
had left, so this waits for a whole delay after the founding. Nobody sets the rule again.
"""

from pathlib import Path

from rig import ROOT, Node, cluster, expect, kestrel, listening, ready, require, until

SECONDS = 20


def sale(fan: str) -> list[dict[str, object]]:
    return [{"type": "SeatSold", "tags": ["seat:A1"], "data": fan}]


def ended(node: Node) -> int:
    totals = node.status().get("details", {}).get("followUps", {})
    return totals.get("committed", 0) + totals.get("declined", 0)


(old,) = cluster(1, heap="256m")
rule = {"tagPrefix": "seat:", "taken": ["SeatSold"], "atMost": 1}
require(old.call("/v1/rules/one-holder", rule, method="PUT")[0] == 200, "no rule")
offer = {"afterMillis": 1000 * SECONDS, "events": sale("bo")}
waiting = {"key": "bo", "events": [{"type": "Waitlisted"}], "followUp": offer}
require(old.call("/v1/append", waiting)[0] == 200, "no follow-up")
require(old.call("/v1/append", {"key": "ada", "events": sale("ada")})[0] == 200, "no sale")
old.stop()

history = Path(ROOT, "history.jsonl")
history.write_text(kestrel("salvage", old.data).stdout)
require("followUpEnded" not in history.read_text(), "the follow-up fell due in the old cluster")
new = Node(heap="256m")
require(kestrel("import", history, "--data", new.data, "--expect", 2, "--keep-rules").returncode == 0, "no import")
new.voters = f"{new.id}={new.peer}"
new.start()
require(listening(new) and kestrel("init", "--connect", new.grpc).returncode == 0 and ready(new), "no cluster")
expect(until(lambda: ended(new), SECONDS + 10), "the follow-up never ends")
buyers = [event["data"] for event in new.events() or [] if event["type"] == "SeatSold"]
expect(buyers == ["ada"], f"the follow-up escaped the rule, and the seat is sold to {buyers}")
