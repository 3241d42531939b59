"""A consumer delivers each message at least once, only a delivery counts as an attempt, and a costly query slows only itself.

Other consumers, with costly queries, are catching up. A cheap one has the default five attempts, and a worker that asks all the time and
acknowledges whatever it gets. Its one message may come late, but must not be parked unseen. With CONTROL=1 the others' queries are cheap.
"""

import collections
import json
import time

from consumer_lib import Link, in_background, of_types
from rig import CONTROL, cluster, expect, until

(node,) = cluster(1, heap="1g")
call, MAIL = Link(node, 60), "/v1/consumers/mail"
costly = {"items": [{"tags": [f"show:{one}", f"show:{other}"]} for one in range(32) for other in range(32, 64)][:1000]}
body = json.dumps(
    {"events": [{"type": "Sold", "tags": [f"show:{32 * (e % 2) + t}" for t in range(32)]} for e in range(1000)]}
).encode()
for _ in range(150):
    head = call.must("/v1/append", body)["last"]
call.must(MAIL, {"query": of_types("Mail"), "after": head, "ackWithinMillis": 3000}, "PUT")
call.must(f"{MAIL}/receive", {})

for number in range(99):
    call.must(f"/v1/consumers/other-{number}", {"query": of_types("None") if CONTROL else costly}, "PUT")
for starting in [in_background(Link(node), f"/v1/consumers/other-{number}/receive", {}) for number in range(99)]:
    starting.join()

answers, got, ends = collections.Counter(), [], time.time() + 120


def work():
    link = Link(node)
    while not got and time.time() < ends:
        status, answer = link(f"{MAIL}/receive", {"waitMillis": 1000})
        answers[status, answer.get("message")] += 1
        for message in answer.get("messages", []):
            link(f"{MAIL}/ack", {"receipts": [message["receipt"]]})
            got.append(message["attempt"])


in_background(work)
time.sleep(5)
call.must("/v1/append", {"events": [{"type": "Mail"}], "key": "mail"})
until(lambda: got or call.must(f"{MAIL}/parked")["parked"], 115)
parked = call.must(f"{MAIL}/parked")["parked"]
expect(not parked, f"the worker never got the message, only {dict(answers)}, yet it is parked: {parked}")
expect(got in ([], [1]), f"the worker first saw the message at attempt {got}, after {dict(answers)}")
