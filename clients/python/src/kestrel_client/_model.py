"""Events, queries, conditions and what comes back."""

from __future__ import annotations

import secrets
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from datetime import datetime
from uuid import UUID


def new_key() -> str:
    """Makes an idempotency key. It is a UUIDv7, because keys in time order let the store skip its old index files."""
    millis = time.time_ns() // 1_000_000
    return str(UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def _names(names: str | Iterable[str]) -> tuple[str, ...]:
    if isinstance(names, Mapping):
        raise TypeError('give strings such as "seat:A1", and not a mapping, whose values would be dropped')
    # A string is an iterable of strings too. Split into letters, it would make a condition that guards nothing.
    return (names,) if isinstance(names, str) else tuple(names)


@dataclass(frozen=True, init=False)
class Event:
    """Something that happened. Text given as `data` is stored as UTF-8."""

    type: str
    tags: tuple[str, ...]
    data: bytes
    id: UUID | None
    metadata: Mapping[str, str] = field(hash=False)

    def __init__(
        self,
        type: str,
        tags: str | Iterable[str] = (),
        data: bytes | str = b"",
        *,
        id: UUID | str | None = None,
        metadata: Mapping[str, str] | None = None,
    ) -> None:
        data = data.encode() if isinstance(data, str) else data
        id = UUID(id) if isinstance(id, str) else id
        vars(self).update(type=type, tags=_names(tags), data=data, id=id, metadata=dict(metadata or {}))


@dataclass(frozen=True)
class StoredEvent:
    """An event in the log. Positions count from 1, with no gaps."""

    position: int
    timestamp: datetime
    event: Event


@dataclass(frozen=True, init=False)
class QueryItem:
    """Matches an event of any of these types, if some are listed, that carries all of these tags."""

    types: tuple[str, ...]
    tags: tuple[str, ...]

    def __init__(self, types: str | Iterable[str], tags: str | Iterable[str]) -> None:
        vars(self).update(types=_names(types), tags=_names(tags))


@dataclass(frozen=True, init=False)
class Query:
    """Matches an event if any item does. `Query()` matches everything, and `a | b` what either matches."""

    items: tuple[QueryItem, ...]

    def __init__(self, items: Iterable[QueryItem] = ()) -> None:
        # An iterator would be empty at the query's second use, which would make it another query.
        vars(self).update(items=tuple(items))
        if isinstance(items, str) or not all(isinstance(item, QueryItem) for item in self.items):
            raise TypeError("a Query holds QueryItems; to give types and tags, use Query.of")

    @staticmethod
    def of(types: str | Iterable[str] = (), tags: str | Iterable[str] = ()) -> Query:
        """Matches an event of any of these types, if some are listed, that carries all of these tags."""
        return Query((QueryItem(types, tags),))

    def __or__(self, other: Query) -> Query:
        return Query(self.items + other.items) if self.items and other.items else Query()


@dataclass(frozen=True)
class Clause:
    """Holds when at most `tolerate` events that match `query` lie after position `after`."""

    query: Query
    after: int = 0
    tolerate: int = 0


@dataclass(frozen=True)
class Limit:
    """Keeps a balance between zero and `at_most`: the events that match `taken`, less those that match `returned`."""

    taken: Query
    returned: Query | None = None
    at_most: int = field(kw_only=True)


@dataclass(frozen=True)
class Committed:
    """Synced to disk on a majority, at these positions. It is a `duplicate` if an earlier attempt put it there."""

    first: int
    last: int
    duplicate: bool = False


@dataclass(frozen=True)
class ReadResult:
    """Events as of `head`. If `truncated`, it is a safe `after` only if the rest cannot change the decision."""

    events: list[StoredEvent]
    head: int
    truncated: bool


@dataclass(frozen=True)
class Delivery:
    """A subscription's next events, perhaps none. Every match up to `through` has now been delivered."""

    events: list[StoredEvent]
    through: int
