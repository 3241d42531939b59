"""A consumer delivers each message at least once, through any node. A message is parked only for deliveries that failed, so one that
no worker was ever given is not parked, and later messages on its order key do not pass it.

The only worker acknowledges all that it gets at once. It talks to a read replica, which a bulk load over a slow link puts 40 s
behind. CONTROL=1 leaves the link fast.
"""

import base64
import os
import time

import rig
from hang_lib import in_parallel, replica, voters_behind_links
from rig import expect, require

voters = voters_behind_links(3)
far = replica(",".join(node.link.address for node in voters), host="127.0.0.2")
require(rig.ready(far), "no replica")
leader, *_ = rig.leader_and_others(voters)
settings = {"query": {"items": [{"types": ["SeatSold", "SeatRefunded"]}]}, "orderBy": "fan:", "ackWithinMillis": 3000}
require(leader.call("/v1/consumers/tickets", settings, method="PUT")[0] == 200, "no consumer")
handled, failures = [], []


def work(_):
    while True:
        status, answer = far.call("/v1/consumers/tickets/receive", {"max": 10, "waitMillis": 1000}, timeout=20)
        if status != 200:
            failures.append(f"{status} {answer.get('message')}")
            time.sleep(0.2)
        for message in answer.get("messages", ()):
            handled.append(message["events"][0]["type"])
            far.call("/v1/consumers/tickets/ack", {"receipts": [message["receipt"]]})


in_parallel(1, work)
for node in () if rig.CONTROL else voters:
    node.link.rates["127.0.0.2"] = 100_000
for number in range(160):
    poster = {"type": "PosterUploaded", "dataBase64": base64.b64encode(os.urandom(50_000)).decode()}
    require(leader.call("/v1/append", {"events": [poster]})[0] == 200, "no bulk load")
for kind in ("SeatSold", "SeatRefunded"):
    require(leader.call("/v1/append", {"events": [{"type": kind, "tags": ["fan:ada"]}]})[0] == 200, "no sale")
require(rig.CONTROL or far.status().get("head", 0) < 80, "the replica is not behind")
time.sleep(0 if rig.CONTROL else 40)
for node in voters:
    node.link.rates["127.0.0.2"] = 1e9

require(
    rig.until(lambda: leader.call("/v1/consumers/tickets")[1].get("lagEvents") == 0, 60), "the consumer did not finish"
)
require(rig.until(lambda: far.status().get("head") == leader.status().get("head"), 60), "the replica did not catch up")
time.sleep(3)
parked = leader.call("/v1/consumers/tickets/parked")[1].get("parked")
expect(
    not parked and list(dict.fromkeys(handled)) == ["SeatSold", "SeatRefunded"],
    f"the worker was given only {handled}, and these are parked: {parked}. {len(failures)} of its calls failed, such as: {failures[:1]}",
)
