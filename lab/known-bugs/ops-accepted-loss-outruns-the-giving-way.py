"""Every disk is rolled back to one event, and the cluster stops with its verdict. One right disk is left. The loss is accepted on
it and on a wrong one while they cannot reach each other. Once they meet, the wrong disk must give its barriers up before a history
begins. It is a race, so the script puts the folders back and tries several times.

LAGS=1: the right disk lacks the archive's last event. CONTROL=1: the wrong disk accepts only after the two have met.
"""
from rig import *

LAGS, CONTROL = os.environ.get("LAGS"), os.environ.get("CONTROL")
deadline = time.time() + int(os.environ.get("SECONDS_TO_TRY", 110))


def has_verdict(node):
    return "its archive shows" in str(node.status().get("waitingFor"))


def accept_loss(node):
    require(kestrel("member", "vouch", node.id, "--accept-loss", "--connect", node.grpc).returncode == 0, "not accepted")


def start_from(node, copy):
    node.reboot()
    shutil.rmtree(node.data)
    shutil.copytree(f"{node.data}.{copy}", node.data)
    open(node.log, "w").close()
    node.start()


def said(node, words):
    return words in open(node.log).read()


os.mkdir(f"{ROOT}/archive")
nodes = cluster(3, "--archive", f"{ROOT}/archive", "--archive-interval-ms", 500)
leader, right, other = leader_and_others(nodes)
require(leader.append("first"), "no commit")
time.sleep(2)
for node in nodes:
    shutil.copytree(node.data, f"{node.data}.snapshot")
for number in range(20):
    if LAGS and number == 19:
        require(until(lambda: right.status()["head"] == 20), "a voter lags")
        right.stop()
    require(leader.append(f"sale-{number}"), "no commit")
require(until(lambda: leader.status()["details"]["archive"]["position"] == 21), "not archived")
held = 20 if LAGS else 21
require(until(lambda: not right.runs() or right.status()["head"] == held), "a voter lags")
for node in nodes:
    node.reboot()
shutil.copytree(right.data, f"{right.data}.right")
for node in nodes:
    start_from(node, "snapshot")
require(until(lambda: all(map(has_verdict, nodes))), "no verdict")
time.sleep(1)
wrong = max((leader, other), key=lambda node: node.status()["term"])
third = other if wrong is leader else leader
for node in nodes:
    node.reboot()
shutil.copytree(wrong.data, f"{wrong.data}.wrong")

while time.time() < deadline:
    right.reboot()
    third.reboot()
    start_from(wrong, "wrong")
    require(until(lambda: has_verdict(wrong)), "no verdict")
    if not CONTROL:
        accept_loss(wrong)
    wrong.freeze()
    start_from(right, "right")
    require(listening(right), "no start")
    accept_loss(right)
    time.sleep(1)
    right.freeze()
    wrong.thaw()
    time.sleep(1.5 + random.random())
    right.thaw()
    until(lambda: said(wrong, "set aside") or said(wrong, "A loss was accepted"), 5)
    time.sleep(1)
    if not said(wrong, "A loss was accepted"):
        print("the wrong disk gave way first" if said(wrong, "set aside") else "nothing happened", flush=True)
        if not CONTROL:
            continue
        accept_loss(wrong)
    if not ready(wrong, right, seconds=5):
        start_from(third, "snapshot")
        until(lambda: right.status().get("ready") or not right.runs(), 20)
    kept = max(len(node.events() or []) for node in (wrong, right))
    print([(node.id, node.status().get("head"), node.status().get("waitingFor")) for node in (wrong, right)])
    for node in (wrong, right):
        print(node.id, *(line[11:260] + "\n" for line in open(node.log) if "aside" in line or "A loss was" in line or "stopping" in line))
    expect(kept >= held, f"the right disk held {held} acknowledged events and took part, but the cluster serves {kept}. "
                         f"That node {'holds ' + str(right.status().get('head')) if right.runs() else 'has exited'}")
    print("kept", kept, flush=True)
