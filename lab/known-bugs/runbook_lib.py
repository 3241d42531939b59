"""What the runbook-*.py scripts share: the steps of the guides to restoring and promoting."""

import re
import shutil
import tempfile
import time

from promote_lib import found, promote, said
from recipe_lib import section, step
from rig import ROOT, kestrel, ready, require, until


def one_line(text):
    return " ".join(text.split())


def restore_runbook():
    """The part of docs/operations.md that says how to restore."""
    text = section("docs/operations.md", "Backups")
    require("To restore" in text, "docs/operations.md has moved its restore; this script must follow it")
    return text[text.index("To restore") :]


def drill_step(word):
    """The step of the drill in docs/second-region.md that has this word."""
    steps = [
        step
        for step in re.split(r"^(?=\*\*\d+\. )", section("docs/second-region.md", "The drill"), flags=re.MULTILINE)
        if word in step
    ]
    require(steps, f"no step of the drill has '{word}'; this script must follow the guide")
    return one_line(steps[0])


def address_list(node):
    """What `status` prints after "Connect with"."""
    printed = kestrel("status", "--connect", node.grpc)
    listed = re.search(r"Connect with (\S+@\S+)", printed.stdout + printed.stderr)
    require(listed, f"status prints no address list: {said(printed)}")
    return listed[1]


def restore_on(nodes, place, *options):
    """Stops every node, keeps its folder elsewhere, and restores into an empty one."""
    for node in nodes:
        node.stop()
    for node in nodes:
        shutil.move(node.data, tempfile.mkdtemp(prefix="old-", dir=ROOT))
        done = kestrel("restore", place, "--data", node.data, *options)
        require(done.returncode == 0, f"no restore: {said(done)}")


def promote_all(replicas, *options):
    """Steps 2 to 4 of the drill."""
    for replica in replicas:
        replica.stop()
        done = promote(replica, *options)
        require(done.returncode == 0, f"no promotion: {said(done)}")
    done = found(replicas)
    require(done.returncode == 0 and ready(*replicas), f"the promoted cluster does not serve: {said(done)}")


def caught_up(replicas, position):
    require(until(lambda: all(replica.status().get("head") == position for replica in replicas)), "the replicas lag")


def send(node, kind, seat, fan, **rest):
    """One step of an order, repeated with its key until the answer is final. Returns (status, answer)."""
    body = {"events": [step(kind, seat, fan)], "key": f"{kind}-{seat}-{fan}", **rest}
    for _ in range(100):
        status, answer = node.call("/v1/append", body)
        if status not in (0, 503, 504):
            return status, answer
        time.sleep(0.2)
    require(False, f"no final answer: {status} {answer}")


def commit(node, kind, seat, fan, **rest):
    """Returns the position."""
    status, answer = send(node, kind, seat, fan, **rest)
    require(status == 200, f"{kind} of {seat} failed: {status} {answer}")
    return answer["last"]
