"""Which voters a client would rather use. Its cluster's lock guards it."""

import math
import random
import time
from collections import defaultdict
from collections.abc import Iterable

from ._hosts import address_of
from ._proto.admin_pb2 import NodeStatus

# How long a node's status is believed, and how long the node is passed over once a call has failed there.
REVIEW_SECONDS = 5.0
# How often to ask the home for its status. The voters name a slow one in three seconds, and it must be left in five.
HOME_REVIEW_SECONDS = 1.5
# How long a node first gets to say that it serves, while others may.
PROBE_SECONDS = 0.25
# Trying a lost machine, or a node whose disk is full or hangs, holds up a call. So it is done seldom.
_ABSENT_SECONDS = 30.0
# With more voters than this, even the clients in the leader's own zone spare it.
_FEW_VOTERS = 3


class Homes:
    """Each client ranks the nodes once, at random. So clients spread evenly, and again when a node has returned.

    Those in its own zone come first.
    """

    def __init__(self, seeds: list[str], zone: str | None) -> None:
        self._seeds = seeds
        self._zone = zone
        self._near: set[str] = set()
        self._slow: set[str] = set()
        self._lots: defaultdict[str, float] = defaultdict(random.random)
        self._failed_at = dict.fromkeys(seeds, -math.inf)
        self._absent_at: dict[str, float] = {}
        self._served_at: dict[str, float] = {}
        self._patience: dict[str, float] = {}
        self._voters: list[str] = []
        self._term = ("", 0)
        self.leader = ""

    def known(self) -> list[str]:
        return list(self._failed_at)

    def is_voter(self, address: str) -> bool:
        return address in self._voters

    def next_to_try(self) -> str:
        """The node whose last failure is the oldest, so that each gets its turn."""
        return min(self._failed_at, key=lambda address: (self._failed_at[address], self._lots[address]))

    def next_patience(self, address: str) -> float:
        """How long to wait for its status. It may be the frozen leader, but it may be far away, so the wait doubles."""
        again = address in self._patience and _is_within(self._failed_at.get(address), _ABSENT_SECONDS)
        self._patience[address] = 2 * self._patience[address] if again else PROBE_SECONDS
        return self._patience[address]

    def for_calls(self) -> list[str]:
        """The leader is spared while two followers serve. A lone one is needed for every commit, as the leader is."""
        followers = self.followers()
        if len(self._voters) > _FEW_VOTERS:
            return followers
        voters = self._ranked(self._voters)
        if len(followers) < 2:
            return voters
        return sorted(voters, key=lambda address: (address not in self._near, address == self.leader))

    def followers(self) -> list[str]:
        return self._ranked(voter for voter in self._voters if voter != self.leader)

    def nearest(self, addresses: list[str]) -> list[str]:
        """Those in the client's zone, or all if none is."""
        return [address for address in addresses if address in self._near] or addresses

    def serves(self, address: str) -> bool:
        """Whether it has lately been ready, with the latest leader, and has not failed since."""
        return _is_within(self._served_at.get(address), REVIEW_SECONDS)

    def note_failure(self, address: str) -> None:
        self._served_at.pop(address_of(address), None)
        if address_of(address) in self._failed_at:
            self._failed_at[address_of(address)] = time.monotonic()

    def note_absence(self, address: str) -> None:
        self._absent_at[address_of(address)] = time.monotonic()

    def learn(self, address: str, status: NodeStatus) -> None:
        """From a node that is ready, and of the client's history."""
        voters = {member.id: member.grpc_address for member in status.members if member.voter}
        # Only a full list from a node that has a leader says who has left.
        kept = self._seeds if status.leader and all(voters.values()) else self._failed_at
        self._failed_at = {a: self._failed_at.get(a, -math.inf) for a in [*kept, *voters.values()] if a}
        self._patience.pop(address, None)
        history, term = self._term
        if not status.leader or (status.history == history and status.term < term):
            return
        if history and (status.history, status.term) != self._term:
            # Calls fail on every node during an election, which says nothing against any but the old leader.
            self._failed_at |= {a: -math.inf for a in voters.values() if a and a != self.leader}
            self._absent_at = {a: at for a, at in self._absent_at.items() if a == self.leader}
            self._served_at.clear()
        self._term = (status.history, status.term)
        self._voters = [voter for voter in voters.values() if voter]
        self._near = {member.grpc_address for member in status.members if member.zone == self._zone}
        self._slow = {voters.get(name, "") for name in _named_slow(status)}
        self.leader = voters.get(status.leader, "")
        self._served_at[address] = time.monotonic()
        self._absent_at.pop(address, None)

    def _ranked(self, addresses: Iterable[str]) -> list[str]:
        sound = (a for a in addresses if a not in self._slow and not _is_within(self._failed_at.get(a), REVIEW_SECONDS))
        present = (a for a in sound if not _is_within(self._absent_at.get(a), _ABSENT_SECONDS))
        return sorted(present, key=lambda address: (address not in self._near, self._lots[address]))


def _named_slow(status: NodeStatus) -> list[str]:
    """The ids of the voters that are much slower than the others."""
    named = status.details.fields.get("slowVoters")
    return [one.struct_value.fields["id"].string_value for one in named.list_value.values] if named else []


def _is_within(moment: float | None, seconds: float) -> bool:
    return moment is not None and time.monotonic() - moment < seconds
