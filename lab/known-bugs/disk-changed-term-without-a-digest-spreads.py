"""W8, what is left: a changed term that has no digest spreads if its node leads before its scrubber has compared that entry.

On one follower the term of an old entry is changed, with a right checksum, and `log/digests` is deleted. It leads at once,
while another voter is given an empty disk. After `kestrel verify` the wrong term must be on no disk.
"""
import struct, time
from rig import *
from disk_lib import *

nodes = cluster(3, heap="256m")


def give_lead_to(node):
    require(until(lambda: node.call("/v1/admin/transfer-leader", {"id": node.id}) and node.status().get("role") == "leader"), "no handover")


healthy, emptied, victim = leader_and_others(nodes)
give_lead_to(emptied)
fill(emptied, 20)
require(until(lambda: victim.status().get("head") == 20), "the follower lags")
victim.stop()
entry = next(record for record in records(*segments(victim)) if record.position == 5)
header = read(entry.file, entry.offset, HEADER)
write(entry.file, entry.offset, with_checksum(header[:32] + struct.pack(">q", entry.term - 1) + header[40:], entry.offset))
os.remove(f"{victim.data}/log/digests")
victim.start()
require(ready(victim), "the follower does not start")
wrong = lambda: [node.id for node in nodes for record in records(*segments(node)) if record.index == entry.index and record.term != entry.term]
require(wrong(), "the scrubber came first")

give_lead_to(victim)
emptied.wipe()
emptied.start()
require(ready(emptied), "the empty voter does not catch up")
kestrel("verify", "--connect", victim.grpc)
ready(*nodes)
expect(until(lambda: not wrong(), 15), f"entry {entry.index} has the wrong term on {wrong()}")
