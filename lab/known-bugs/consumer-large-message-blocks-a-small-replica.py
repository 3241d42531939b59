"""Every consumer call works on every node, and a message that fails holds up only later ones on its order keys.

A consumer with no order has its worker on the read replica of `kestrel up`. A legal append of 10,000 events with much metadata comes
first, and then a small one. The small one must reach the worker. With CONTROL=1 the first append has half as many events.
"""

import collections
import sys
import time

from commit_lib import up_with_a_replica
from consumer_lib import Link, of_types
from rig import CONTROL, expect, ready, require

voter, replica, _ = up_with_a_replica()
require(ready(voter, replica), "no cluster")
call, worker, MAIL = Link(voter, 60), Link(replica, 60), "/v1/consumers/mail"
call.must(MAIL, {"query": of_types("Mail"), "maxAttempts": 2, "ackWithinMillis": 5000}, "PUT")
large = [{"type": "Mail", "metadata": {f"k{entry}": "123456789" for entry in range(64)}}] * (5000 if CONTROL else 10000)
call.must("/v1/append", {"events": large, "key": "large"}, seconds=90)
small = call.must("/v1/append", {"events": [{"type": "Mail"}], "key": "small"})["first"]

answers, ends = collections.Counter(), time.time() + 40
while time.time() < ends:
    status, answer = worker(f"{MAIL}/receive", {"max": 16, "waitMillis": 1000})
    answers[status, answer.get("message")] += 1
    for message in answer.get("messages", []):
        if message["events"][0]["position"] == small:
            sys.exit(0)
        worker(f"{MAIL}/ack", {"receipts": [message["receipt"]]})
    time.sleep(0.2)
expect(
    False, f"in 40 s the worker on the idle replica got no message, only {dict(answers)}. The status: {call.must(MAIL)}"
)
