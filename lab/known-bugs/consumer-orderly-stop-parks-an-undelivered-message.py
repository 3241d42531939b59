"""A consumer delivers each message at least once, and only a delivery counts as an attempt.

Workers wait for a message on a follower, which is stopped with SIGTERM, as in a rolling restart. A message is appended just then. One of
those workers must get it, or else one on the leader. With CONTROL=1 no worker waits on the follower.
"""

import time

from consumer_lib import Link, in_background, of_types
from rig import CONTROL, cluster, expect, leader_and_others, ready, require

leader, follower, _ = leader_and_others(cluster(3, "--election-timeout-ms", 3000))
call, MAIL = Link(leader), "/v1/consumers/mail"
call.must(MAIL, {"query": of_types("Mail"), "maxAttempts": 1, "ackWithinMillis": 3000}, "PUT")

for number, delay in enumerate([0.02, 0, 0.04, 0.01, 0.06]):
    answers = []
    workers = [
        in_background(
            lambda answers=answers: answers.append(Link(follower, 70)(f"{MAIL}/receive", {"waitMillis": 60000}))
        )
        for _ in range(0 if CONTROL else 4)
    ]
    time.sleep(2)
    follower.process.terminate()
    time.sleep(delay)
    call.must("/v1/append", {"events": [{"type": "Mail"}], "key": f"mail-{number}"})
    for worker in workers:
        worker.join()

    messages = [message for _, answer in answers for message in answer.get("messages", [])]
    messages = messages or call.must(f"{MAIL}/receive", {"waitMillis": 8000})["messages"]
    expect(
        messages,
        f"no worker ever got the message. Those on the follower were told { ({(status, answer.get('message')) for status, answer in answers}) }. "
        f"Parked: {call.must(f'{MAIL}/parked')['parked']}",
    )
    call.must(f"{MAIL}/ack", {"receipts": [messages[0]["receipt"]]})
    follower.process.wait()
    follower.start()
    require(ready(follower), "the follower did not return")
