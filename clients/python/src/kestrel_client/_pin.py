"""The history that a client is in, and how far it has seen."""

import threading

from ._cursors import UNFORKED, Cursors, has_parent
from ._errors import Invalid
from ._lineage import Crossing, Lineage, allows_reader, proves
from ._proto.admin_pb2 import Ancestor, NodeStatus
from ._steps import Setback


class Pin:
    """It moves on to a later history only if all that the client has seen is the same there."""

    def __init__(self, given: str | None) -> None:
        self.history = given
        self._given = given
        self.last_seen = 0
        self._lock = threading.Lock()
        # None until a ready node of the pinned history has listed its ancestors.
        self._lineage: Lineage | None = None
        self._crossings: tuple[Crossing, ...] = ()
        # Of an entry that was committed at or after `last_seen`, or 0 if the node did not say.
        self._last_seen_term = 0
        # Set for good once the client has crossed a fork that only readers may cross.
        self._after_a_loss: str | None = None

    def see(self, position: int, history: str, term: int = 0) -> None:
        """An answer from a history that the client has left since may lie beyond the fork point, and is dropped."""
        with self._lock:
            if history != self.history:
                raise Setback("the cluster has begun a new history")
            if position > self.last_seen or (position == self.last_seen and not self._last_seen_term):
                self.last_seen, self._last_seen_term = position, term

    def follow(self, node: NodeStatus) -> None:
        """Takes a ready node's history if the client has none, or may carry on in it."""
        if not node.ready or not node.history:
            return
        with self._lock:
            left = next((each for each in node.ancestors if each.history == self.history), None)
            if left is not None and _allows_client(left, node, self.last_seen, self._last_seen_term):
                if left.followers != Ancestor.EVERYONE:
                    self._after_a_loss = (
                        f"{left.history} has ended in a restore or an accepted loss, and the cluster's is now"
                        f" {node.history}. Only subscriptions carry on. Drop the positions that callers hold, and"
                        " connect afresh"
                    )
                if self._lineage is not None:
                    self._crossings += (Crossing(self._lineage.cursors, self.last_seen),)
            elif self.history not in (None, node.history):
                return
            # Otherwise the node has yet to learn them.
            if node.ancestors or not has_parent(node.history):
                self._lineage = Lineage(node.history, node.ancestors, self._crossings, self._given)
            self.history = node.history

    @property
    def term(self) -> int:
        return self._last_seen_term

    @property
    def lineage(self) -> Lineage:
        with self._lock:
            if self._lineage is None:
                raise Setback("no node has listed the ancestors of its history", refused=True)
            return self._lineage

    def has_left(self, history: str) -> bool:
        return self._lineage is not None and history in self._lineage.ancestors

    @property
    def cursors(self) -> Cursors:
        """For positions that this client has already seen, which hold in whichever history it is in by now."""
        return UNFORKED if self._lineage is None else self._lineage.cursors

    def admit_call(self) -> Lineage:
        """For anything but a subscription."""
        lineage = self.lineage
        if self._after_a_loss:
            raise Invalid("OTHER_HISTORY", "history", self._after_a_loss)
        return lineage

    def is_unproved(self, made_in: str, position: int) -> bool:
        """Whether only plain vouches have followed `made_in`, and their disks did not prove this position committed."""
        ancestor = self.lineage.ancestors.get(made_in)
        return ancestor is not None and ancestor.followers == Ancestor.EVERYONE and position > ancestor.shared_through


def _allows_client(left: Ancestor, node: NodeStatus, seen: int, term: int) -> bool:
    """No disk can prove the last commits before a power cut, so beyond `shared_through` the client brings the proof."""
    if left.followers != Ancestor.EVERYONE or seen <= left.shared_through:
        return allows_reader(left, seen)
    if left.terms:
        return proves(left, seen, term)
    # A node that lists no terms leaves the operator's word.
    latest_first = list(node.ancestors)
    return all(seen <= each.fork.position for each in latest_first[: latest_first.index(left) + 1])
