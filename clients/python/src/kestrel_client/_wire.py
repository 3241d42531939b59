"""Conversions to and from the messages of kestrel.v1."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from uuid import UUID

from ._errors import Declined, Invalid, KeyReused
from ._model import Clause, Committed, Event, Limit, Newest, Query, StoredEvent, new_key, text
from ._proto import store_pb2 as pb

MAX_MESSAGE_BYTES = 32 << 20
_EPOCH = datetime.fromtimestamp(0, UTC)


def key(given: str | None) -> str:
    # Given an empty key, a node makes a new one for each attempt, so a resent append would commit twice.
    if given == "":
        raise Invalid("MALFORMED", "key", "must not be empty; leave it out, and the client makes one")
    return new_key() if given is None else text("key", given)


def query(query: Query) -> pb.Query:
    return pb.Query(items=[pb.QueryItem(types=item.types, tags=item.tags) for item in query.items])


def clause(clause: Clause) -> pb.Clause:
    return pb.Clause(query=query(clause.query), after=clause.after, tolerate=clause.tolerate)


def append(
    events: Event | Iterable[Event], condition: Iterable[pb.Clause], limits: Iterable[Limit], key: str
) -> pb.Append:
    """Never marks it `never_sent`, so the store records every Declined, and no delayed copy can commit after one."""
    request = pb.Append(condition=condition, key=key)
    for e in listed(events):
        request.events.add(type=e.type, tags=e.tags, data=e.data, id=str(e.id or ""), metadata=e.metadata)
    for limit in limits:
        returned = None if limit.returned is None else query(limit.returned)
        request.limits.add(taken=query(limit.taken), returned=returned, at_most=limit.at_most)
    # gRPC itself would cut this one off, which looks like a fault of the network.
    if request.ByteSize() > MAX_MESSAGE_BYTES:
        raise Invalid("TOO_LARGE", "events", "an append may hold at most 8 MiB")
    return request


def listed(events: Event | Iterable[Event]) -> list[Event]:
    return [events] if isinstance(events, Event) else list(events)


def stored(stored: pb.StoredEvent) -> StoredEvent:
    e = stored.event
    event = Event(e.type, e.tags, e.data, id=UUID(e.id) if e.id else None, metadata=e.metadata)
    return StoredEvent(stored.position, _EPOCH + timedelta(milliseconds=stored.timestamp_millis), event)


def newest(found: pb.Matches) -> Newest | None:
    return Newest(found.newest.position, found.newest.type) if found.HasField("newest") else None


def committed(answer: pb.Committed) -> Committed:
    return Committed(answer.first, answer.last, answer.duplicate)


def declined(answer: pb.Declined) -> Declined:
    limit = answer.limit if answer.HasField("limit") else None
    rule = answer.rule if answer.HasField("rule") else None
    return Declined(limit, rule, answer.tag, answer.balance, answer.at_most, answer.position, answer.duplicate)


def invalid(answer: pb.Invalid) -> Invalid:
    kind = pb.Invalid.Kind.Name(answer.kind) if answer.kind in pb.Invalid.Kind.values() else "MALFORMED"
    return (KeyReused if kind == "KEY_REUSED" else Invalid)(kind, answer.field, answer.message)
