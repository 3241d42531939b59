"""A fork may give a position to another event, but never a cursor. This is a port of `Cursors` in api/model."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple
from uuid import UUID

from ._proto.admin_pb2 import Ancestor

# Far more events than a log will have, so a number from here on can only be a cursor.
LEAST_BASE = 2**50
END = 2**63 - 1

# Versions of a history's UUID. The previous release guarded its restores and accepted losses, but had no bases.
_WITH_BASE = 7
_OF_PREVIOUS_RELEASE = 8


def has_parent(history: str) -> bool:
    """Whether its id says that a fork began it."""
    uuid = UUID(history)
    return uuid.version == _WITH_BASE and bool(uuid.int >> 75 & 1)


class _Range(NamedTuple):
    """The cursor `base + n` is the position `start + n`, as far as the position `kept_through`."""

    base: int
    start: int
    kept_through: int


class Cursors:
    """One history's numbering. A cursor equals the position until the first fork, and jumps at each."""

    def __init__(self, history: str, ancestors: Sequence[Ancestor]) -> None:
        self.history = history
        self._first_fork = min((each.shared_through for each in ancestors), default=END)
        # The last number below all bases that stands for the same position.
        self.plain_through = LEAST_BASE - 1 if ancestors else END
        # The latest first.
        self._ranges: list[_Range] = []
        kept = next_start = END
        child = history
        for parent in ancestors:
            shared, uuid = parent.shared_through, UUID(child)
            jumps = uuid.version == _WITH_BASE
            if jumps:
                # Otherwise a later fork has kept none of that history's own events.
                if shared < next_start:
                    self._ranges.append(_Range((uuid.int >> 80) * 1000, shared, kept))
                next_start = shared
            is_guarded = jumps or (uuid.version == _OF_PREVIOUS_RELEASE and parent.cause != Ancestor.VOUCH)
            if is_guarded and not parent.forgotten:
                self.plain_through, kept = min(self.plain_through, shared), min(kept, shared)
            elif jumps:
                kept = min(kept, parent.fork.position)
            child = parent.history

    def cursor_of(self, position: int) -> int:
        return next((base + position - start for base, start, _ in self._ranges if position > start), position)

    def find(self, cursor: int) -> int | None:
        """None if this history has not kept that cursor. The position may lie beyond the head."""
        if cursor <= self.plain_through or cursor == END:
            return cursor
        for base, start, kept_through in self._ranges:
            if 0 <= cursor - base <= kept_through - start:
                return start + cursor - base
        return None

    def hand_out(self, position: int) -> int:
        """Up to the first fork a position is its own cursor, and stays a plain `int`."""
        if position <= self._first_fork:
            return position
        handed_out = Position(position)
        handed_out.cursors = self
        return handed_out


UNFORKED = Cursors("", ())


class Position(int):
    """A position that keeps its history, also if a number is added or taken away. An equal `int` is a cursor."""

    cursors: Cursors

    def __add__(self, distance: int) -> int:
        return self._moved_to(int(self) + distance, distance)

    def __sub__(self, distance: int) -> int:
        return self._moved_to(int(self) - distance, distance)

    def _moved_to(self, result: int, distance: object) -> int:
        return self.cursors.hand_out(result) if type(distance) is int else result


def cursor_of(position: int) -> int:
    return position.cursors.cursor_of(int(position)) if isinstance(position, Position) else position
