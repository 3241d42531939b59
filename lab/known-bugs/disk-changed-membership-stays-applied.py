"""W8, what is left: a changed membership that a start has applied is never put right.

On a follower that has lost its checkpoints, the newest membership lies in a finished segment and names one voter less, with
right checksums. The node must end up knowing all three voters.
"""
import glob, struct
from rig import *
from disk_lib import *

nodes = cluster(3, "--size", "tiny", heap="256m")
leader, other, victim = leader_and_others(nodes)
fill(leader, 60)
require(until(lambda: victim.status().get("head") == 60), "the follower lags")
victim.stop()
entry = [record for record in records(*segments(victim)) if record.kind == CONFIGURATION][-1]
require(entry.file != segments(victim)[-1], "the membership is in the last segment")
header, payload = read(entry.file, entry.offset, HEADER), read(entry.file, entry.offset + HEADER, entry.payload_bytes)
payload = payload.replace(victim.id.encode(), leader.id.encode())
write(entry.file, entry.offset, with_checksum(header[:12] + struct.pack(">I", crc32c(payload)) + header[16:], entry.offset) + payload)
for file in glob.glob(f"{victim.data}/checkpoint-?"):
    os.remove(file)

victim.start()
require(listening(victim), "the follower does not start")
voters = lambda: sorted(member["id"] for member in victim.status().get("members", ()) if member.get("voter"))
healed = until(lambda: voters() == ["n1", "n2", "n3"] and victim.status().get("ready"), 45)
in_log = read(entry.file, entry.offset + HEADER, entry.payload_bytes) != payload
expect(healed, f"it takes {voters()} for the voters, and its log is {'right' if in_log else 'still wrong'}: {victim.status().get('waitingFor')}")
