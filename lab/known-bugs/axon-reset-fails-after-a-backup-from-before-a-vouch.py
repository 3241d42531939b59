"""The three steps of docs/integrations.md reset a processor after a restore. The guide excepts only restores by earlier releases.

A backup; a power cut and a true vouch; then that backup is restored. With CONTROL=1 the backup is made after the vouch.
Needs Maven and PostgreSQL."""

import json
import shutil
import time

from axon_lib import with_axon
from rig import (
    BASE_PORT,
    CONTROL,
    ROOT,
    cluster,
    expect,
    kestrel,
    leader_and_others,
    listening,
    ready,
    require,
    until,
)
from views_lib import Postgres, back_up, facts_in, log_of, sell, start_java

path, nodes, database = with_axon(__file__), cluster(3), Postgres(BASE_PORT + 20)
leader, follower, third = leader_and_others(nodes)
processor = lambda log, node, mode: start_java(log, path, "Main", node.grpc, database.url, mode)
handled = lambda log: facts_in(log_of(log))
token = lambda: json.loads(
    database.rows("SELECT convert_from(token, 'UTF8') FROM tokenentry WHERE processorname = 'tickets'")[0][0]
)


def power_cut():
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.reboot()


def vouch(*left):
    for node in left:
        node.start()
    require(
        listening(*left)
        and until(lambda: kestrel("member", "vouch", "--all", "--connect", left[0].grpc).returncode == 0, 60)
        and ready(*left),
        "no vouch",
    )


first = processor("before", leader, "run")
sell(leader, ("SeatSold", ["seat:0"], "0"))
require(until(lambda: handled("before"), 120), f"the processor did not start: {log_of('before')[-2000:]}")
if not CONTROL:
    back_up(leader)
time.sleep(5)
power_cut()
vouch(leader, follower)
if CONTROL:
    back_up(leader)
sell(leader, ("SeatSold", ["seat:1"], "1"))
require(
    until(lambda: token().get("globalIndex") == 2, 90),
    f"the processor did not follow the vouch: {log_of('before')[-2000:]}",
)
first.kill()
power_cut()
for node in nodes:
    shutil.rmtree(node.data)
    require(kestrel("restore", f"{ROOT}/backup", "--data", node.data, "--parent-dead").returncode == 0, "no restore")
    node.start()
require(
    listening(*nodes) and kestrel("init", "--connect", leader.grpc).returncode == 0 and ready(*nodes),
    "no restored cluster",
)
print("the token:", token(), "\nthe ancestors:", leader.status()["ancestors"])

processor("after", leader, "reset")
sell(leader, ("SeatSold", ["seat:new"], "new"))
until(lambda: "new" in handled("after"), 60)
print(handled("after"), next((line for line in log_of("after").splitlines() if "EventStoreException" in line), ""))
expect(
    handled("after") == {"0": "replay", "new": "sent"}, "the processor that was reset as the guide says handles nothing"
)
