"""What a caller's number means in the history that a client is in."""

from collections.abc import Sequence
from typing import NamedTuple

from ._cursors import END, LEAST_BASE, Cursors, Position, cursor_of
from ._errors import Invalid
from ._proto.admin_pb2 import Ancestor


class Crossing(NamedTuple):
    """A history that the client has left. It did so only because the positions up to `seen` were kept."""

    cursors: Cursors
    seen: int


class Lineage:
    """A history and its ancestors, the parent first. It never changes, so any thread may use it."""

    def __init__(
        self, history: str, ancestors: Sequence[Ancestor], crossings: Sequence[Crossing], given: str | None
    ) -> None:
        self.history = history
        self.cursors = Cursors(history, ancestors)
        self.ancestors = {each.history: each for each in ancestors}
        self._crossings = crossings
        # A fork of an earlier release made no jump. Beyond one, only the history that the client was given tells that a
        # number may be from before it.
        ran_there = bool(crossings) and crossings[0].seen > 0
        self._stored_in = None if ran_there else self.ancestors.get(given or "")

    def position_of(self, field: str, number: int, named: str | None = None, term: int = 0) -> int:
        """A number is a cursor, unless it was handed out or its history is `named`. Raises `Invalid` if it is lost.

        `term` is of an entry that was committed at or after it, or 0.
        """
        if isinstance(number, Position):
            named = number.cursors.history
            # It may be of a later history. A node of that will turn the call away, and the client then moves on.
            if named != self.history and named not in self.ancestors and cursor_of(number) >= LEAST_BASE:
                number = cursor_of(number)
        number = int(number)
        if named is None or number >= LEAST_BASE:
            return self._position_of_cursor(field, number, term)
        if not any(left.history == named and number <= seen for left, seen in self._crossings):
            self.require_kept(named, number, term, field)
        return number

    def before(self, number: int) -> int:
        """It rests on the position below it, which is the last that the read takes in."""
        return number if number in (0, END) else self.position_of("before", number - 1) + 1

    def require_kept(self, named: str, position: int, term: int = 0, field: str = "after") -> None:
        """Raises `Invalid` if a position of that history may mean other events in this one."""
        ancestor = self.ancestors.get(named)
        if named == self.history or (ancestor is not None and allows_reader(ancestor, position, term)):
            return
        why = "which does not take its place"
        if ancestor is not None and ancestor.followers != Ancestor.NOBODY:
            why = f"which is the same only up to {ancestor.shared_through}"
        message = f"{position} is a position of the history {named}. The cluster's is {self.history}, {why}."
        advice = "If it is of the later history, give the client or the subscription that one"
        raise Invalid("OTHER_HISTORY", field, f"{message} Drop what was built from it, and start over. {advice}")

    def _position_of_cursor(self, field: str, cursor: int, term: int) -> int:
        position = self.cursors.find(cursor)
        if position is None:
            position = self._kept_by_a_vouch(cursor, term)
        elif self._stored_in is not None and not self._stored_in.forgotten and 0 < cursor < LEAST_BASE:
            self.require_kept(self._stored_in.history, position, term, field)
        if position is not None:
            return position
        remedy = "It is of events that a restore, a vouch or an accepted loss may have lost. Drop what was built"
        remedy += " from them, and read again"
        if cursor < LEAST_BASE:
            # It offers to forget no more than it must, and no cursor where an earlier release's fork has given none.
            ended = next(each for each in self.ancestors.values() if cursor > each.shared_through)
            has_cursor = self.cursors.cursor_of(cursor) != cursor
            send = "Send the cursor that came with the position" if has_cursor else "Name its history"
            remedy = (
                f"A restore, a vouch or an accepted loss may have given the positions beyond"
                f" {self.cursors.plain_through} to other events. {send}. Or, once no caller holds a position from"
                f" before, start the nodes with --forget-history {ended.history}"
            )
        raise Invalid("OTHER_HISTORY", field, f"{cursor} is no cursor of the history {self.history}. {remedy}")

    def _kept_by_a_vouch(self, cursor: int, term: int) -> int | None:
        """No disk can prove the last commits before a power cut, so the client or its caller must."""
        for left, seen in self._crossings:
            if (position := left.find(cursor)) is not None and position <= seen:
                return position
        ancestors = list(self.ancestors.values())
        for index, ancestor in enumerate(ancestors):
            earlier = ancestors[index + 1 :]
            # Otherwise the later fork hides where that history's own cursors began.
            if not earlier or earlier[0].shared_through < ancestor.shared_through:
                position = Cursors(ancestor.history, earlier).find(cursor)
                if position is not None and proves(ancestor, position, term):
                    return position
        return None


def proves(left: Ancestor, seen: int, term: int) -> bool:
    """Two logs that each have an entry of one term at or after a position are both that leader's log up to there."""
    return any(end.term == term and seen <= end.position for end in left.terms)


def allows_reader(ancestor: Ancestor, checkpoint: int, term: int = 0) -> bool:
    is_followed = ancestor.followers in (Ancestor.READERS, Ancestor.EVERYONE)
    return is_followed and (checkpoint <= ancestor.shared_through or proves(ancestor, checkpoint, term))
