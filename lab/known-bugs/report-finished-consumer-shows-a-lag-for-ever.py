"""A consumer with nothing left shows no lag, however costly its query is to count. Fixed, so this must pass.

Of a million imported sales only the first has one of the 128 pairs of tags that the consumer wants. Its import says where
it ends, as `init` now requires. With CONTROL=1 the query names that event by a tag of its own.
"""

import json
import random

from rig import CONTROL, ROOT, Node, expect, kestrel, listening, ready, require, until

OTHERS = 1_000_000
REVIEW = "/v1/consumers/review"
PAIRS = [(f"channel:{c}", f"country:{n}", (c + n) % 2 == 1) for c in range(16) for n in range(16)]


def line(*tags: str) -> str:
    return json.dumps({"timestamp": "2024-05-17T09:30:00Z", "type": "SeatSold", "tags": tags}) + "\n"


node = Node()
node.voters = f"{node.id}={node.peer}"
unwanted = [line(channel, country) for channel, country, wanted in PAIRS if not wanted]
with open(f"{ROOT}/history.jsonl", "w") as history:
    history.write(line("channel:0", "country:1", "order:1"))
    history.writelines(random.Random(1).choices(unwanted, k=OTHERS))
imported = kestrel("import", history.name, "--data", node.data, "--expect", str(OTHERS + 1), "--no-rules", timeout=300)
require(imported.returncode == 0, "no import")
node.start()
require(listening(node) and kestrel("init", "--connect", node.grpc).returncode == 0 and ready(node), "no cluster")

items = [{"tags": [channel, country]} for channel, country, wanted in PAIRS if wanted]
query = {"items": [{"tags": ["order:1"]}] if CONTROL else items}
require(node.call(REVIEW, {"query": query}, method="PUT")[0] == 200, "no consumer")
messages = node.call(REVIEW + "/receive", {"waitMillis": 30_000}, 40)[1].get("messages")
require(messages, "no message")
require(node.call(REVIEW + "/ack", {"receipts": [messages[0]["receipt"]]})[1] == {"stale": []}, "nothing was settled")


def lags() -> list[tuple[int, int]]:
    require(not node.call(REVIEW + "/receive", {"waitMillis": 1000}, 20)[1].get("messages"), "more was left")
    return [(shown["lagEvents"], shown["lagMillis"] // 1000) for shown in node.status()["details"]["consumers"]]


expect(until(lambda: lags() == [(0, 0)], 30), f"30 s after its only message was settled, its lag is {lags()}")
