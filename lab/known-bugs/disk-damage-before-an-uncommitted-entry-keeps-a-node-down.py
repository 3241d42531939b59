"""One flipped bit on one voter must heal by itself, also if the entry after the damaged one never committed.

A leader dies with an entry that no majority has, and the others go on. The header of its last committed entry is
damaged. Started again, it must become ready and serve the whole log: the others have the damaged entry.
"""

from disk_lib import flip, last_words, leader_left_behind
from rig import Node, expect, ready

old, other, committed = leader_left_behind(Node.kill)
flip(committed.file, committed.offset + 30)
old.start()
expect(
    ready(old, seconds=45),
    f"after 45 s it {'still runs' if old.runs() else 'has stopped'}, with {old.status()}: {last_words(old, 2)}",
)
expect(old.events() == other.events(), "it serves another log")
