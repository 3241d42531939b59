"""D3, what is left: an event's data passes for a header if the start of the log's last record is gone.

A power cut tears a sole voter's last write, which was never acknowledged: its first bytes are missing, and its event's data,
a forged header, is there. The node must cut the write off and serve.
"""
import base64, struct, time
from rig import *
from disk_lib import *

node, = cluster(1, heap="256m")


def append(name, data):
    body = {"key": name, "events": [{"type": "T", "dataBase64": base64.b64encode(data).decode()}]}
    require(node.call("/v1/append", body)[0] == 200, "an append failed")
    return records(*segments(node))[-1], read(segments(node)[-1]).index(data)


probe, at = append("a1", b"?" * HEADER)
at += HEADER + probe.payload_bytes
time.sleep(3)
before = {name: read(f"{node.data}/{name}") for name in ("log/synced", "checkpoint-a", "checkpoint-b") if os.path.exists(f"{node.data}/{name}")}
forged = struct.pack(">IcBBBIIqqqq", 0, b"K", 1, NO_OP, 0, 0, 0, probe.index + 1, probe.index + 2, probe.term, probe.position + 1) + bytes(24)
torn, lies_at = append("a2", with_checksum(forged, at) if not os.environ.get("PLAIN") else b"!" * HEADER)
node.reboot()
require(lies_at == at, "the event is not where it was expected")
write(torn.file, torn.offset, bytes(at - torn.offset))
for name in ("checkpoint-a", "checkpoint-b"):
    if name not in before and os.path.exists(f"{node.data}/{name}"):
        os.remove(f"{node.data}/{name}")
for name, content in before.items():
    with open(f"{node.data}/{name}", "wb") as file:
        file.write(content)

node.start()
expect(ready(node, seconds=30), f"it does not serve: {last_words(node, 2)}")
