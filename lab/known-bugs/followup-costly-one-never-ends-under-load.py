"""A follow-up with a costly `unless` is checked apart and ends, also while other clients append.

The appends are paced so that counting `unless` among them would take about half of one core. The follow-up must end whether
or not an ordinary append with that condition would. With CONTROL=1 the appends are of other tags.
"""

import itertools
import json
import threading
import time

from consumer_lib import Link, in_background
from rig import CONTROL, cluster, expect, until

BATCH, SAMPLE, SENDERS = 200, 100, 3

(node,) = cluster(1, heap="1g")
call = Link(node, 60)
items = [{"tags": [f"show:{one}", f"show:{other}"]} for one in range(32) for other in range(32, 64)]
unless = {"items": items[:1000]}


def batch(prefix: str) -> bytes:
    """Each event has one tag of every item, and so none matches."""
    events = [{"type": "Sold", "tags": [f"{prefix}:{32 * (e % 2) + t}" for t in range(32)]} for e in range(BATCH)]
    return json.dumps({"events": events}).encode()


def seconds_to_count() -> float:
    began = time.time()
    call.must("/v1/count", {"query": unless})
    return time.time() - began


body = batch("show")
for _ in range(SAMPLE):
    call.must("/v1/append", body)
between_batches = 2 * min(seconds_to_count() for _ in range(8)) / SAMPLE
stopped, body = threading.Event(), batch("other" if CONTROL else "show")


def append_steadily() -> None:
    link, began = Link(node), time.time()
    for number in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        link("/v1/append", body)
        time.sleep(max(0, began + number * SENDERS * between_batches - time.time()))


def totals() -> dict[str, int]:
    return node.status().get("details", {}).get("followUps", {})


for _ in range(SENDERS):
    in_background(append_steadily)
time.sleep(3)
release = {"afterMillis": 1000, "events": [{"type": "Released"}], "unless": unless}
held = call.must("/v1/append", {"events": [{"type": "Held"}], "key": "hold", "followUp": release})["last"]
began = time.time()
ended = until(lambda: totals().get("committed") == 1, 61)
seconds, shown = time.time() - began, totals()
rate = (node.status()["head"] - held) / seconds
stopped.set()
print(outcome := f"beside {rate:.0f} events a second, after {seconds:.0f} s the follow-ups are {shown}")
expect(ended, outcome)
