"""Conversions to and from the messages of kestrel.v1."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from . import _traces
from ._cursors import Cursors
from ._errors import Declined, Invalid, KeyReused
from ._model import Clause, Committed, Event, FollowUp, Limit, Newest, Pick, Query, Receipt, StoredEvent, new_key, text
from ._proto import store_pb2 as pb

MAX_MESSAGE_BYTES = 32 << 20
_EPOCH = datetime.fromtimestamp(0, UTC)
_MILLISECOND = timedelta(milliseconds=1)
_UNBOUNDED = 2**63 - 1


def key(given: str | None) -> str:
    # Given an empty key, a node makes a new one for each attempt, so a resent append would commit twice.
    if given == "":
        raise Invalid("MALFORMED", "key", "must not be empty; leave it out, and the client makes one")
    return new_key() if given is None else text("key", given)


def query(query: Query) -> pb.Query:
    return pb.Query(items=[pb.QueryItem(types=item.types, tags=item.tags) for item in query.items])


def selection(
    matching: Query, mode: "pb.Selection.Mode", since: datetime | None, until: datetime | None
) -> pb.Selection:
    start, end = millis_from("since", since), millis_from("until", until)
    return pb.Selection(query=query(matching), mode=mode, since_millis=start, until_millis=end)


def events(
    matching: Query, limit: int | None, backwards: bool, since: datetime | None, until: datetime | None
) -> pb.Selection:
    made = selection(matching, pb.Selection.BACKWARDS if backwards else pb.Selection.FORWARDS, since, until)
    if limit is not None:
        made.limit = limit
    return made


def millis_from(name: str, time: datetime | None) -> int | None:
    """The first timestamp that is not before this time."""
    return None if time is None else -(-_since_1970(name, time) // _MILLISECOND)


def clause(clause: Clause) -> pb.Clause:
    return pb.Clause(query=query(clause.query), after=clause.after, tolerate=clause.tolerate)


def append(
    events: Event | Iterable[Event],
    condition: Iterable[pb.Clause],
    limits: Iterable[Limit],
    key: str,
    not_after: datetime | None = None,
    ack: Receipt | None = None,
    follow_up: FollowUp | None = None,
    pick: Pick | None = None,
) -> pb.Append:
    """Never marks it `never_sent`, so the store records every Declined, and no delayed copy can commit after one."""
    request = pb.Append(condition=condition, key=key, not_after_millis=_millis(not_after))
    if ack is not None:
        request.ack.CopyFrom(pb.Ack(consumer=ack.consumer, receipt=ack.token))
    if pick is not None:
        request.pick.CopyFrom(pb.Pick(pools=pick.pools, count=pick.count))
    _add_events(request, events)
    if follow_up is not None:
        _add_events(request.follow_up, follow_up.events)
        request.follow_up.after_millis = -(-follow_up.after // _MILLISECOND)
        if follow_up.unless is not None:
            request.follow_up.unless.CopyFrom(query(follow_up.unless))
    for limit in limits:
        returned = None if limit.returned is None else query(limit.returned)
        request.limits.add(taken=query(limit.taken), returned=returned, at_most=limit.at_most, sum=limit.sum)
    _traces.add_to(request)
    # gRPC itself would cut this one off, which looks like a fault of the network.
    if request.ByteSize() > MAX_MESSAGE_BYTES:
        raise Invalid("TOO_LARGE", "events", "an append may hold at most 8 MiB")
    return request


def _millis(deadline: datetime | None) -> int | None:
    return None if deadline is None else _since_1970("not_after", deadline) // _MILLISECOND


def _since_1970(name: str, time: datetime) -> timedelta:
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise TypeError(f"{name} must be a datetime with a time zone, such as datetime.now(UTC)")
    return time - _EPOCH


def _add_events(message: pb.Append | pb.FollowUp, events: Event | Iterable[Event]) -> None:
    for e in listed(events):
        added = message.events.add(type=e.type, tags=e.tags, data=e.data, id=str(e.id or ""), metadata=e.metadata)
        if e.amounts:
            added.amounts.update(e.amounts)
        if e.per_picked:
            added.per_picked = True


def listed(events: Event | Iterable[Event]) -> list[Event]:
    return [events] if isinstance(events, Event) else list(events)


def event(stored: pb.StoredEvent) -> Event:
    e = stored.event
    return Event(e.type, e.tags, e.data, id=e.id or None, metadata=e.metadata, amounts=e.amounts or None)


def stored(stored: pb.StoredEvent, cursors: Cursors) -> StoredEvent:
    timestamp = _EPOCH + timedelta(milliseconds=stored.timestamp_millis)
    position = cursors.hand_out(stored.position)
    return StoredEvent(position, timestamp, event(stored), not stored.append_continues, stored.writer)


def newest(found: pb.Matches, cursors: Cursors) -> Newest | None:
    return Newest(cursors.hand_out(found.newest.position), found.newest.type) if found.HasField("newest") else None


def committed(answer: pb.Committed, cursors: Cursors) -> Committed:
    first, last = cursors.hand_out(answer.first), cursors.hand_out(answer.last)
    return Committed(first, last, answer.duplicate, tuple(answer.picked))


def declined(answer: pb.Declined, cursors: Cursors) -> Declined:
    limit = answer.limit if answer.HasField("limit") else None
    rule = answer.rule if answer.HasField("rule") else None
    at_most = None if answer.at_most == _UNBOUNDED else answer.at_most
    position = cursors.hand_out(answer.position)
    why = Declined(limit, rule, answer.tag, answer.balance, at_most, position, answer.duplicate)
    why.missing_amount = answer.missing_amount
    why.stale_receipt = answer.HasField("stale_receipt")
    why.none_fits = answer.none_fits
    if answer.HasField("unusable_pool"):
        problem, known = answer.unusable_pool.problem, pb.UnusablePool.Problem
        why.pool = answer.unusable_pool.pool
        why.problem = known.Name(problem).lower() if problem in known.values() else "other"
    if answer.HasField("past_deadline"):
        why.not_after = _EPOCH + answer.past_deadline.not_after_millis * _MILLISECOND
    return why


def invalid(answer: pb.Invalid) -> Invalid:
    kind = pb.Invalid.Kind.Name(answer.kind) if answer.kind in pb.Invalid.Kind.values() else "MALFORMED"
    return (KeyReused if kind == "KEY_REUSED" else Invalid)(kind, answer.field, answer.message)
