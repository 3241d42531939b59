"""The history that a client's positions belong to, and how far it has seen."""

import threading
from collections.abc import Iterable

from ._errors import Invalid
from ._proto.admin_pb2 import Ancestor, NodeStatus
from ._steps import Setback


class _Later(int):
    """A position that a client has handed out in a later history than it was given. An equal number need not be one."""

    history: str


class Pin:
    """It moves on to a later history only if all that the client has seen is the same there."""

    def __init__(self, given: str | None) -> None:
        self.history = given
        self._was_given = given is not None
        self.last_seen = 0
        self._lock = threading.Lock()
        self._ancestors: dict[str, Ancestor] = {}
        # Of an entry that was committed at or after `last_seen`, or 0 if the node did not say.
        self._last_seen_term = 0
        # The history of every position that a caller passes without one, if not the pinned one. That this client has
        # handed out the same number since says nothing about where the caller has it from.
        self._origin: str | None = None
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
        ancestors = {ancestor.history: ancestor for ancestor in node.ancestors}
        with self._lock:
            if self.history is None and node.ready and node.history:
                self.history = node.history
            left = ancestors.get(self.history or "")
            if left is not None and node.ready and _allows_client(left, node, self.last_seen, self._last_seen_term):
                lossy = left.followers != Ancestor.EVERYONE
                if lossy:
                    self._after_a_loss = (
                        f"{left.history} has ended in a restore or an accepted loss, and the cluster's is now"
                        f" {node.history}. Only subscriptions carry on. Drop the positions that callers hold, and"
                        " connect afresh"
                    )
                # A history is given for stored positions, and this client has seen nothing of how far those go.
                if self._origin is None and (lossy or (self._was_given and self.last_seen == 0)):
                    self._origin = left.history
                self.history = node.history
            if self.history == node.history:
                self._ancestors |= ancestors

    @property
    def term(self) -> int:
        return self._last_seen_term

    def has_left(self, history: str) -> bool:
        return history in self._ancestors

    def history_of_a_call(self) -> str | None:
        """The history to which a caller's positions belong, unless it names another."""
        with self._lock:
            return self._origin or self.history

    def hand_out(self, position: int) -> int:
        """Lets a position that this client has seen remember its history, where it would be taken for another's."""
        with self._lock:
            if self._origin is None or self.history is None:
                return position
            later = _Later(position)
            later.history = self.history
            return later

    def history_of(self, position: int) -> str | None:
        """For a subscription that does not say."""
        return position.history if isinstance(position, _Later) else self.history_of_a_call()

    def furthest_stored(self, given: Iterable[int]) -> int:
        """The furthest of those that are not known to be of the pinned history."""
        stored = (each for each in given if not (isinstance(each, _Later) and each.history == self.history))
        return max(stored, default=0)

    def admit_call(self, made_in: str | None, furthest: int) -> str:
        """As `admit_reader`, for anything but a subscription.

        Not if this client was running in `made_in`: its caller may have a position of the new history from elsewhere.
        """
        history = self.admit_reader(made_in if made_in == self._origin else None, furthest)
        if self._after_a_loss:
            raise Invalid("OTHER_HISTORY", "history", self._after_a_loss)
        return history

    def is_unproved(self, made_in: str | None, position: int) -> bool:
        """Whether only plain vouches have followed `made_in`, and their disks did not prove this position committed."""
        ancestor = self._ancestors.get(made_in or "")
        return ancestor is not None and ancestor.followers == Ancestor.EVERYONE and position > ancestor.shared_through

    def admit_reader(self, made_in: str | None, position: int, term: int = 0) -> str:
        """The pinned history. Raises `Invalid` if a position of `made_in` may mean other events there."""
        with self._lock:
            if self.history is None:
                raise AssertionError("a node is chosen only once the history is pinned")
            if made_in is None or made_in == self.history:
                return self.history
            ancestor = self._ancestors.get(made_in)
            if ancestor is not None and (_allows_reader(ancestor, position) or _proves(ancestor, position, term)):
                return self.history
            why = "which does not take its place"
            if ancestor is not None and ancestor.followers != Ancestor.NOBODY:
                why = f"which is the same only up to {ancestor.shared_through}"
            message = f"{position} is a position of the history {made_in}. The cluster's is {self.history}, {why}."
            advice = "If it is of the later history, give the client or the subscription that one"
            raise Invalid("OTHER_HISTORY", "after", f"{message} Drop what was built from it, and start over. {advice}")


def _allows_client(left: Ancestor, node: NodeStatus, seen: int, term: int) -> bool:
    """No disk can prove the last commits before a power cut, so beyond `shared_through` the client brings the proof.

    Two logs that each have an entry of one term at or after a position are both that leader's log up to there.
    """
    if left.followers != Ancestor.EVERYONE or seen <= left.shared_through:
        return _allows_reader(left, seen)
    if left.terms:
        return _proves(left, seen, term)
    # A node of the previous release lists no terms, which leaves the operator's word.
    latest_first = list(node.ancestors)
    return all(seen <= each.fork.position for each in latest_first[: latest_first.index(left) + 1])


def _proves(left: Ancestor, seen: int, term: int) -> bool:
    return any(end.term == term and seen <= end.position for end in left.terms)


def _allows_reader(ancestor: Ancestor, checkpoint: int) -> bool:
    return ancestor.followers in (Ancestor.READERS, Ancestor.EVERYONE) and checkpoint <= ancestor.shared_through
