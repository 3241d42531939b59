"""A nack's `delayMillis` passes "before the next delivery", and a consumer's state is in the log (consumers.proto, docs/consumers.md).

A worker's mail server is down for an hour, so it gives the message back with that delay. The consumer allows two attempts. The leader
then hands over, as in any rolling restart. The message must not come again at once, where it would fail and be parked.
With CONTROL=1 the leader stays.
"""

import time

from consumer_lib import Link, of_types
from rig import CONTROL, cluster, expect, leader_and_others, require, until

leader, heir, other = leader_and_others(cluster(3))
call = Link(other)
call.must("/v1/consumers/mail", {"query": of_types("SeatSold"), "maxAttempts": 2}, "PUT")
require(leader.append("SeatSold"), "no sale")


def fail_for_an_hour():
    messages = call.must("/v1/consumers/mail/receive", {"waitMillis": 5000})["messages"]
    for message in messages:
        nack = {"receipts": [message["receipt"]], "error": "the mail server is down", "delayMillis": 3_600_000}
        require(call.must("/v1/consumers/mail/nack", nack)["stale"] == [], "the receipt had ended")
    return messages


require(fail_for_an_hour(), "no first delivery")
given_back = time.time()
if not CONTROL:
    leader.call("/v1/admin/transfer-leader", {"id": heir.id})
    require(until(lambda: heir.status().get("role") == "leader", 20), "the leader did not hand over")
early = fail_for_an_hour()
expect(
    not early,
    f"the message came again after {time.time() - given_back:.1f} s of its 3600, and now: {call.must('/v1/consumers/mail/parked')}",
)
