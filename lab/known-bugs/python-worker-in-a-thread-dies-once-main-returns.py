"""Threads may share a Python client, and `consumers.work` handles messages "until `stop` is set, the client is closed, or
Ctrl-C" (clients/python/README.md; docs/consumers.md). A program with two consumers starts a thread for each, and its main
thread then has nothing left to do. The workers must go on handling messages.

CONTROL=1 keeps the main thread waiting."""

import atexit
import os
import subprocess
import sys
import time
from pathlib import Path

from client_lib import HOME, lone_node
from rig import CONTROL, ROOT, expect, require, until

node = lone_node()
names = ["tickets", "mail"]
for name in names:
    require(
        node.call(f"/v1/consumers/{name}", {"query": {"items": [{"types": ["SeatSold"]}]}}, method="PUT")[0] == 200,
        "no consumer",
    )
with open(f"{ROOT}/errors", "w") as errors:
    application = subprocess.Popen(
        [
            sys.executable,
            "-B",
            "-c",
            f"""
import threading
from kestrel_client import Client, Event

kestrel = Client("{node.grpc}")
for name in {names}:
    handle = lambda message: kestrel.append(Event("Handled"), ack=message.receipt)
    threading.Thread(target=kestrel.consumers.work, args=(name, handle)).start()
print("started", flush=True)
if {CONTROL}:
    threading.Event().wait()
""",
        ],
        env={**os.environ, "PYTHONPATH": f"{HOME}/clients/python/src"},
        stdout=subprocess.PIPE,
        stderr=errors,
        text=True,
    )
atexit.register(application.kill)
require(application.stdout.readline() == "started\n", Path(f"{ROOT}/errors").read_text())
time.sleep(2)
require(node.append("SeatSold"), "no sale")
handled = lambda: sum(event["type"] == "Handled" for event in node.events() or [])
until(lambda: handled() == len(names) or application.poll() is not None, 45)
last_error = Path(f"{ROOT}/errors").read_text().strip().rpartition("\n")[2]
expect(
    handled() == len(names),
    f"{handled()} of {len(names)} workers handled the sale; the process's exit code is {application.poll()}; {last_error}",
)
