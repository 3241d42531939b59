"""Events, queries, conditions and what comes back."""

from __future__ import annotations

import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from uuid import UUID

from ._cursors import cursor_of


@dataclass(frozen=True)
class Receipt:
    """Stands for one delivery. It ends when the message is settled or goes to another worker, or with its leader."""

    consumer: str
    token: str


def new_key() -> str:
    """Makes an idempotency key. It is a UUIDv7, because keys in time order let the store skip its old index files."""
    millis = time.time_ns() // 1_000_000
    return str(UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def text(what: str, value: object) -> str:
    """Protobuf would take None for the empty string, and bytes for the string that they spell."""
    if not isinstance(value, str):
        raise TypeError(f"{what} must be a str, and not {type(value).__name__}")
    try:
        value.encode()
    except UnicodeEncodeError:
        raise ValueError(f"{what} holds half of a surrogate pair, for which UTF-8 has no bytes") from None
    return value


def _data(data: object) -> bytes:
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    if isinstance(data, str):
        return text("data", data).encode()
    raise TypeError(f"data must be bytes or a str, and not {type(data).__name__}; encode it first, as with json.dumps")


def _metadata(metadata: object) -> dict[str, str]:
    if not isinstance(metadata, Mapping):
        raise TypeError(f"metadata must be a mapping, and not {type(metadata).__name__}")
    entries = [(text("a name in metadata", k), text("a value in metadata", v)) for k, v in metadata.items()]
    if len(dict(entries)) < len(entries):
        raise ValueError("metadata has a name twice, and can store only one value for it")
    return dict(entries)


def _amounts(amounts: object) -> dict[str, int]:
    if not isinstance(amounts, Mapping):
        raise TypeError(f"amounts must be a mapping, and not {type(amounts).__name__}")
    for amount in amounts.values():
        if not isinstance(amount, int) or isinstance(amount, bool):
            raise TypeError(f"an amount must be an int, and not {type(amount).__name__}; give money in cents")
        if not 0 <= amount < 2**53:
            raise ValueError(f"an amount must be from 0 to 2**53 - 1, and not {amount}")
    return {text("a tag in amounts", tag): amount for tag, amount in amounts.items()}


def _names(names: str | Iterable[str]) -> tuple[str, ...]:
    if isinstance(names, Mapping):
        raise TypeError('give strings such as "seat:A1", and not a mapping, whose values would be dropped')
    # A string is an iterable of strings too. Split into letters, it would make a condition that guards nothing.
    each = (names,) if isinstance(names, str) else names
    return tuple(text("a type or a tag", name) for name in each)


@dataclass(frozen=True, init=False)
class Event:
    """Something that happened. Text given as `data` is stored as UTF-8.

    `amounts` gives some of its tags a whole number, which limits, rules and reads can sum. In an append with a `Pick`,
    one that is `per_picked` is repeated for each picked tag, with that tag added.
    """

    type: str
    tags: tuple[str, ...]
    data: bytes
    id: UUID | None
    metadata: Mapping[str, str] = field(hash=False)
    amounts: Mapping[str, int] = field(hash=False)
    per_picked: bool = field(repr=False)

    def __init__(
        self,
        type: str,
        tags: str | Iterable[str] = (),
        data: bytes | str = b"",
        *,
        id: UUID | str | None = None,
        metadata: Mapping[str, str] | None = None,
        amounts: Mapping[str, int] | None = None,
        per_picked: bool = False,
    ) -> None:
        vars(self).update(
            type=text("type", type),
            tags=_names(tags),
            data=_data(data),
            id=id if id is None or isinstance(id, UUID) else UUID(text("id", id)),
            metadata={} if metadata is None else _metadata(metadata),
            amounts={} if amounts is None else _amounts(amounts),
            per_picked=bool(per_picked),
        )


@dataclass(frozen=True)
class StoredEvent:
    """An event in the log. Positions count from 1, with no gaps.

    It is `last_of_append` if no later event of its append matches the query that found it. `writer` is the name of
    the token that appended it, or empty.
    """

    position: int
    timestamp: datetime
    event: Event
    last_of_append: bool = field(default=True, compare=False)
    writer: str = field(default="", compare=False)

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)


@dataclass(frozen=True)
class Newest:
    """The position and type of the newest event that matches a query."""

    position: int
    type: str

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)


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
    """Holds when at most `tolerate` matches of `query` lie after `after`: a cursor, or a position as it came."""

    query: Query
    after: int = 0
    tolerate: int = 0


@dataclass(frozen=True)
class Limit:
    """Keeps a balance between zero and `at_most`: the events that match `taken`, less those that match `returned`.

    With `sum` it adds up their amounts, and both queries must name one and the same tag.
    """

    taken: Query
    returned: Query | None = None
    at_most: int = field(kw_only=True)
    sum: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class FollowUp:
    """Events that the store appends by itself, once `after` has passed since the append that carries them.

    They are dropped if an event after that append matches `unless`.
    """

    events: Event | Sequence[Event]
    after: timedelta = field(kw_only=True)
    unless: Query | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        if not isinstance(self.after, timedelta):
            raise TypeError("after must be a timedelta, such as timedelta(minutes=5)")
        if self.after <= timedelta(0):
            raise ValueError("after must be longer than zero")
        if not isinstance(self.unless, Query | None):
            raise TypeError('unless must be a Query, such as Query.of(tags="seat:A1")')
        if not isinstance(self.events, Event):
            object.__setattr__(self, "events", tuple(self.events))


@dataclass(frozen=True, init=False)
class Pick:
    """Asks for the first `count` free neighbours in one row of these pools, by pool, row and place in the row."""

    pools: tuple[str, ...]
    count: int

    def __init__(self, pools: str | Iterable[str], count: int) -> None:
        if not isinstance(count, int) or isinstance(count, bool):
            raise TypeError(f"count must be an int, and not {type(count).__name__}")
        vars(self).update(pools=_names(pools), count=count)


@dataclass(frozen=True)
class Committed:
    """Synced to disk on a majority, at these positions. It is a `duplicate` if an earlier attempt put it there.

    In the answer to an append with a `Pick`, `picked` has its tags, in the order of their row.
    """

    first: int
    last: int
    duplicate: bool = False
    picked: tuple[str, ...] = ()

    @property
    def cursor(self) -> int:
        """Of `last`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.last)


@dataclass(frozen=True)
class ReadResult:
    """Events as of `head`. If `truncated`, it is a safe `after` only if the rest cannot change the decision."""

    events: list[StoredEvent]
    head: int
    truncated: bool

    @property
    def cursor(self) -> int:
        """Of `head`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.head)


@dataclass(frozen=True)
class Delivery:
    """A subscription's next events, perhaps none. Every match up to `through` has now been delivered."""

    events: list[StoredEvent]
    through: int

    @property
    def cursor(self) -> int:
        """Of `through`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.through)
