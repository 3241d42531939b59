"""What the commit-*.py scripts share."""

import atexit
import collections
import http.client
import json
import threading
import time
from pathlib import Path

from rig import BASE_PORT, ROOT, Node, kestrel, require


def up_with_a_replica():
    """`kestrel up` with one voter and one read replica. Returns both, and what cluster.json says of the replica."""
    folder = f"{ROOT}/up"
    atexit.register(kestrel, "down", "--dir", folder)
    started = kestrel("up", "--nodes", 1, "--replicas", 1, "--dir", folder, "--detach", "--base-port", BASE_PORT)
    require(started.returncode == 0, started.stderr)
    listed = json.loads(Path(f"{folder}/cluster.json").read_text())["nodes"]
    voter, replica = Node(), Node()
    voter.http, replica.http = listed[0]["http"], listed[1]["http"]
    return voter, replica, listed[1]


def is_alive(pid):
    try:
        return open(f"/proc/{pid}/cmdline").read() != ""
    except OSError:
        return False


def tagged_events(events, tags, first=0, width=1):
    """Every tag is new."""
    return [
        {"type": f"T{e % 500}", "tags": [f"{first + e * tags + t:0{width}x}" for t in range(tags)]}
        for e in range(events)
    ]


def encode(body):
    return json.dumps(body, separators=(",", ":"), ensure_ascii=False).encode()


def keep_posting(senders, goes_on):
    """Each sender is (node, path, function that makes the next body), and has a connection. Returns how often each status came."""
    statuses = collections.Counter()

    def post(node, path, body):
        link = http.client.HTTPConnection(node.http, timeout=40)
        while goes_on():
            try:
                link.request("POST", path, body())
                reply = link.getresponse()
                reply.read()
                statuses[reply.status] += 1
            except (OSError, http.client.HTTPException):
                link.close()
                time.sleep(0.05)

    threads = [threading.Thread(target=post, args=sender) for sender in senders]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return dict(statuses)
