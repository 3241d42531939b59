"""The term of a membership's entry changes on n2, with a right checksum, and n2 loses its digests. n1 is behind it, and n3 loses its
disk. Only n2 can be elected, and it does not stand, although all three run."""
import glob, os, struct, time
from rig import *

HEADER, MEMBERSHIP, TERM = 72, 1, slice(32, 40)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def backdate_a_membership(node):
    """The first that begins a term after a sale gets the term before."""
    with open(max(glob.glob(f"{node.data}/log/*.log")), "r+b") as segment:
        data, at, before = segment.read(), 0, None
        while data[at + 4:at + 5] == b"K":
            kind, _, size, _, _, _, _, position = struct.unpack_from(">BBIIqqqq", data, at + 6)
            header = bytearray(data[at:at + HEADER])
            if kind == MEMBERSHIP and position > 0 and header[TERM] != before:
                header[TERM] = before
                segment.seek(at)
                return segment.write(struct.pack(">I", crc32c(header[4:]) ^ at) + header[4:])
            before, at = header[TERM], at + HEADER + size
    require(False, "no such entry")


def sell_under(leader, name):
    require(until(lambda: leader.status().get("role") == "leader" or not leader.call("/v1/admin/transfer-leader", {"id": leader.id})), "no handover")
    for i in range(5):
        require(until(lambda: leader.append(f"{name}{i}")), "no sale")


nodes = n1, n2, n3 = cluster(3, heap="256m")
sell_under(n1, "First")
sell_under(n2, "Second")
time.sleep(1)
n1.stop()
sell_under(n2, "Third")
n3.wipe(), n2.stop()
backdate_a_membership(n2)
os.remove(f"{n2.data}/log/digests")
n1.start(), n3.start()
require(listening(n1, n3), "no start")
n2.start()
require(listening(n2), "no start")
served = ready(*nodes, seconds=25)
require(served or "does not stand" in str(n2.status()), "n2 has no dispute")
expect(served, f"all three run and elect nobody. n1 says: {n1.status().get('waitingFor')}")
