"""Reads facts, runs the application's logic, and appends on the condition that the facts still hold."""

from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import Any

from . import _calls, _wire
from ._cluster import Cluster
from ._errors import Conflict, Declined, Invalid, KeyReused, Refused, Rejected, Unknown
from ._facts import Fact, Facts, Limits, Logic
from ._model import Committed, Event, FollowUp, Receipt
from ._proto import store_pb2 as pb
from ._steps import Budget, Steps

FollowUpOf = FollowUp | Callable[[Facts], FollowUp | None] | None

# These describe an attempt and not what happened, so each retry may have new values.
_TRACE_CONTEXT = ("traceparent", "tracestate", "baggage")
_LONG_AGO = datetime.fromtimestamp(0, UTC)


def decide(
    cluster: Cluster,
    given: Iterable[Fact[Any]],
    logic: Logic,
    limits: Limits,
    own_key: str | None,
    budget: Budget,
    not_after: datetime | None = None,
    follow_up: FollowUpOf = None,
    ack: Receipt | None = None,
) -> Steps[Committed]:
    key = _wire.key(own_key)
    facts = list(given)
    # Every round needs them, and an iterator would be empty after the first.
    limits = limits if callable(limits) else list(limits)
    while True:
        # A "no" appends nothing, so no condition guards it. It stands because this read is fresh.
        found = pb.ReadResult()
        if facts:
            found = yield from _calls.select(cluster, [fact._selection for fact in facts], None, budget)
        condition = [pb.Clause(query=fact._selection.query, after=found.head) for fact in facts]
        try:
            values = Facts(dict(zip(facts, found.matches, strict=True)), cluster.pin.cursors)
            events = _wire.listed(logic(values))
            bounds = limits(values) if callable(limits) else limits
            later = follow_up(values) if callable(follow_up) else follow_up
            request = _wire.append(events, condition, bounds, key, not_after, ack, later)
        except Rejected:
            # Each attempt with a key of our own has had a Conflict, after which no copy of it can commit.
            # A caller's key may be on its way from an earlier call, or have committed already.
            earlier = None if own_key is None else (yield from _calls.abandon(cluster, key, budget))
            if earlier is None:
                raise
            break
        except Exception as fault:
            earlier = yield from _committed_in_spite_of(fault, cluster, own_key, budget)
            break
        try:
            return (yield from _calls.settle(cluster, request, budget))
        except Conflict:
            yield budget.pause()
        except KeyReused:
            # The events may differ only because the facts do now, as the next invoice number does.
            earlier = None
            break
        except Invalid as invalid:
            if invalid.kind not in ("MALFORMED", "TOO_LARGE"):
                raise
            earlier = yield from _committed_in_spite_of(invalid, cluster, own_key, budget)
            break
    try:
        earlier = earlier or (yield from _calls.look_up(cluster, key, budget))
        if earlier and (yield from _committed_by_this_decision(cluster, facts, logic, follow_up, key, earlier, budget)):
            return Committed(earlier.first, earlier.last, duplicate=True)
    except Refused as refused:
        raise Unknown(key, f"the key has committed, but its events could not be read: {refused}") from refused
    positions = f" positions {earlier.first} to {earlier.last}" if earlier else ""
    raise KeyReused(
        "KEY_REUSED", "key", f"{key!r} has committed{positions}, with events that this decision does not append"
    )


def _committed_in_spite_of(fault: Exception, cluster: Cluster, own_key: str | None, budget: Budget) -> Steps[Committed]:
    """Raises the fault unless the key has committed. A repeat sees its own events, which its logic may not expect."""
    if own_key is None:
        raise fault
    try:
        earlier = yield from _calls.look_up(cluster, own_key, budget)
    except Refused as refused:
        raise Unknown(own_key, f"the decision failed, and its key could not be looked up: {refused}") from fault
    except Declined:
        earlier = None
    if earlier is None:
        raise fault
    return earlier


def _committed_by_this_decision(
    cluster: Cluster,
    facts: list[Fact[Any]],
    logic: Logic,
    follow_up: FollowUpOf,
    key: str,
    earlier: Committed,
    budget: Budget,
) -> Steps[bool]:
    """If it was, its condition made its facts true just before those events. Deciding on them gives the same events."""
    then = [_calls.before(fact._selection, earlier.first) for fact in facts]
    its_events = pb.Selection(after=earlier.first - 1, before=earlier.last + 1)
    committed = None
    try:
        *found, committed = (yield from _calls.select(cluster, [*then, its_events], earlier.last, budget)).matches
    except Invalid as invalid:
        if invalid.kind != "FORBIDDEN":
            raise
        found = list((yield from _calls.select(cluster, then, earlier.last, budget)).matches)
    values = Facts(dict(zip(facts, found, strict=True)), cluster.pin.cursors)
    try:
        events = _wire.listed(logic(values))
    except Rejected:
        return False
    if committed is not None:
        return [_content(e) for e in events] == [_content(_wire.event(e)) for e in committed.events]

    # The token reads only some types. The store compares a resend with its key's events, and one so late cannot commit.
    later = follow_up(values) if callable(follow_up) else follow_up
    try:
        yield from _calls.settle(cluster, _wire.append(events, [], [], key, _LONG_AGO, None, later), budget)
    except KeyReused:
        return False
    return True


def _content(event: Event) -> tuple[object, ...]:
    metadata = {name: value for name, value in event.metadata.items() if name.lower() not in _TRACE_CONTEXT}
    return event.type, set(event.tags), event.data, event.id, metadata, event.amounts
