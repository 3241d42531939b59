"""One flipped bit on one running voter must not stop it.

A leader is frozen with an entry that no majority has. The header of its last committed entry is damaged, and it then
meets the new leader, which tells it to drop what follows that entry. It must heal, and stay up.
"""

from disk_lib import flip, last_words, leader_left_behind
from rig import Node, expect, require, until

old, other, committed = leader_left_behind(Node.freeze)
require(wanted := other.events(), "the new log cannot be read")
flip(committed.file, committed.offset + 30)
old.thaw()
until(lambda: not old.runs() or old.events() == wanted, 45)
expect(old.runs(), f"it has stopped: {last_words(old)}")
expect(old.events() == wanted, f"it does not serve the log after 45 s: {old.status().get('waitingFor')}")
