"""A consumer delivers each message at least once, and parks only one whose attempts have failed (docs/consumers.md). A call may
take its whole timeout, which is 10 s. A worker behind a link of 8 Mbit/s needs 2.4 s for a message of 2.4 MB, and has 6 s to
acknowledge it. Its handler must see that message.

One Python and one TypeScript worker each have a consumer and a link of their own. CONTROL=1 makes the links fast."""

import atexit
import json
import os
import socket
import subprocess
import threading
import time

from client_lib import lone_node, python_client, typescript_client
from rig import BASE_PORT, CONTROL, ROOT, expect, require, until

BYTES_A_SECOND = 1_000_000


def relay(source, target, slow):
    try:
        while data := source.recv(10_000):
            target.sendall(data)
            if slow:
                time.sleep(len(data) / BYTES_A_SECOND)
    except OSError:
        pass
    target.close()


def serve(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", node.port))
        for ends in ((near, far, False), (far, near, not CONTROL)):
            threading.Thread(target=relay, args=ends, daemon=True).start()


typescript, k = os.path.abspath(typescript_client()), python_client()
address = f"127.0.0.1:{BASE_PORT + 10}"
node = lone_node("--advertise-grpc", address)
threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", BASE_PORT + 10)),), daemon=True).start()
for name in ("Python", "TypeScript"):
    settings = {"query": {"items": [{"types": ["PlanDrawn"]}]}, "ackWithinMillis": 6000}
    require(node.call(f"/v1/consumers/{name}", settings, method="PUT")[0] == 200, "no consumer")
require(node.call("/v1/append", {"events": [{"type": "PlanDrawn", "data": "x" * 800_000}] * 3})[0] == 200, "no append")
client = k.Client(address)
began = time.time()
require(len(client.read(limit=1).events) == 1 and time.time() - began < 1.5, "the machine is too slow to judge")

threading.Thread(
    target=client.consumers.work, args=("Python", lambda message: open(f"{ROOT}/Python", "w").close()), daemon=True
).start()
worker = subprocess.Popen(
    [
        "node",
        "--input-type=module",
        "-e",
        f"""
import {{ writeFileSync }} from "node:fs";
const {{ Kestrel }} = await import({json.dumps(typescript)});
await new Kestrel("{address}").consumers.work("TypeScript", () => writeFileSync("{ROOT}/TypeScript", ""));""",
    ]
)
atexit.register(worker.kill)

handled = lambda name: os.path.exists(f"{ROOT}/{name}")
parked = lambda name: node.call(f"/v1/consumers/{name}/parked")[1].get("parked")
until(lambda: all(handled(name) or parked(name) for name in ("Python", "TypeScript")), 120)
client.close()
for name in ("Python", "TypeScript"):
    print(f"{name}: the handler {'ran' if handled(name) else 'never ran'}; parked: {parked(name)}")
missed = [name for name in ("Python", "TypeScript") if not handled(name)]
expect(not missed, f"the message never reached the handler in {' and '.join(missed)}")
