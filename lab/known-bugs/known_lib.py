"""Calls that are sent until their answer is final, and a power cut."""

import time

from rig import require


def tagged(tag):
    return {"items": [{"tags": [tag]}]}


def settled(node, path, body, seconds=20, method=None):
    """Sends the same again until the answer is final. Returns (status, json)."""
    deadline = time.time() + seconds
    while (answer := node.call(path, body, method=method))[0] in (0, 503, 504) and time.time() < deadline:
        time.sleep(0.1)
    return answer


def buyers(node, seat):
    status, page = settled(node, "/v1/read", {"query": tagged(seat)}, 60)
    require(status == 200, f"{node.id} cannot be read: {page}")
    return [event.get("data") for event in page["events"]]


def power_cut(*nodes):
    for node in nodes:
        if node.runs():
            node.freeze()
    for node in nodes:
        node.reboot()
