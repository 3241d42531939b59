"""Every disk is rolled back to one event, and the cluster stops with its verdict. One right disk is put back, and the loss is
accepted. One wrong voter's behind-archive is damaged, unless CONTROL=1. Its barriers must not outrank the right disk.
"""
from rig import *

CONTROL = os.environ.get("CONTROL")


def has_verdict(node):
    return "its archive shows" in str(node.status().get("waitingFor"))


def put_back(node):
    node.reboot()
    os.rename(node.data, f"{node.data}.wrong")
    os.rename(f"{node.data}.right", node.data)
    node.start()


def accept_loss(*voters):
    for node in voters:
        kestrel("member", "vouch", node.id, "--accept-loss", "--connect", node.grpc)


os.mkdir(f"{ROOT}/archive")
nodes = cluster(3, "--archive", f"{ROOT}/archive")
leader, right, other = leader_and_others(nodes)
require(leader.append("first"), "no commit")
time.sleep(2)
for node in nodes:
    shutil.copytree(node.data, f"{node.data}.snapshot")
for number in range(20):
    require(leader.append(f"sale-{number}"), "no commit")
require(until(lambda: leader.status()["details"]["archive"]["position"] == 21), "not archived")
time.sleep(1.5)
os.rename(f"{ROOT}/archive", f"{ROOT}/unmounted")
for number in range(5):
    require(leader.append(f"last-{number}"), "no commit")
held = 26
require(until(lambda: not right.runs() or right.status()["head"] == held), "a voter lags")

for node in nodes:
    node.reboot()
os.rename(f"{ROOT}/unmounted", f"{ROOT}/archive")
for node in nodes:
    os.rename(node.data, f"{node.data}.right")
    os.rename(f"{node.data}.snapshot", node.data)
    node.start()
require(until(lambda: all(map(has_verdict, nodes))), "no verdict")
time.sleep(1)

if not CONTROL:
    other.stop()
    open(f"{other.data}/behind-archive", "w").write("rotten")
    other.start()
put_back(right)
require(listening(*nodes), "no start")
time.sleep(4)
accept_loss(*nodes)
require(until(lambda: right.events() or not right.runs()), "no new history")
kept = max(len(node.events() or []) for node in nodes)
print(*(line for line in open(right.log) if "set aside" in line))
expect(kept >= held, f"the right disk held {held} acknowledged events, and the cluster has {kept}")
