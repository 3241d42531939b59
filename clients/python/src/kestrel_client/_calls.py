"""Appends and reads, each tried until it has a final answer or its time runs out."""

import time
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import TypeVar
from uuid import UUID

from google.protobuf.message import Message

from . import _wire
from ._cluster import Cluster
from ._errors import Conflict, Declined, Invalid, KeyReused, Refused, Unknown
from ._lineage import Lineage
from ._model import Clause, Committed, Query, ReadResult
from ._proto import store_pb2 as pb
from ._steps import Budget, Setback, Steps, refusal

AnswerT = TypeVar("AnswerT", pb.ReadResult, pb.KeyLookup)
MessageT = TypeVar("MessageT", bound=Message)


def settle(
    cluster: Cluster,
    request: pb.Append | pb.Abandon,
    budget: Budget,
    given: Sequence[Clause] = (),
    given_in: UUID | str | None = None,
) -> Steps[Committed]:
    """Sends the very same request until it has a final answer.

    `given` is its condition, if that is a caller's. What the client has seen for itself holds wherever it moves.
    """
    method = "Store/Append" if isinstance(request, pb.Append) else "Store/Abandon"
    # Once an attempt may have reached the log, no refusal of a later one proves anything.
    in_doubt = False
    reason = "the call had no time left"
    named = None if given_in is None else str(UUID(str(given_in)))
    while budget.left() and not cluster.closed:
        address = None
        try:
            address = yield from cluster.choose(budget)
            if not budget.left():
                break
            lineage = cluster.pin.admit_call()
            if isinstance(request, pb.Append):
                positions = yield from _positions_in(cluster, lineage, request.key, given, named, budget)
                for sent, position in zip(request.condition, positions, strict=False):
                    sent.after = position
            return (yield from _attempt(cluster, address, method, request, budget, lineage))
        except Setback as setback:
            in_doubt |= address is not None and not setback.refused
            reason = str(setback)
            yield budget.pause(setback.retry_after)
        except Invalid as invalid:
            # Only a reused key rules out every copy. Another node may have had another history, token or version.
            if in_doubt and not isinstance(invalid, KeyReused):
                raise Unknown(request.key, f"an earlier attempt was not answered, and now: {invalid}") from invalid
            raise
        except (Conflict, Declined):
            raise
        except Exception as unexpected:
            # The application's token function may fail, say. That must not hide an attempt that may yet commit.
            if in_doubt or address is not None:
                raise Unknown(request.key, repr(unexpected)) from unexpected
            raise
    if cluster.closed:
        reason = "the client is closed"
    raise Unknown(request.key, reason) if in_doubt else Refused(reason)


def _positions_in(
    cluster: Cluster, lineage: Lineage, key: str, given: Sequence[Clause], named: str | None, budget: Budget
) -> Steps[list[int]]:
    """One with a lost position may be a resend that the fork has kept. Its key then decides the answer."""
    try:
        return [lineage.position_of("after", clause.after or 0, named) for clause in given]
    except Invalid as lost:
        try:
            found = yield from _ask(
                cluster, "Store/LookUp", pb.LookUp(key=key), pb.KeyLookup, budget, cluster.pin.admit_call
            )
        except Refused as refused:
            raise Setback(f"its key could not be looked up, and {lost}", refused=True) from refused
        except Invalid:
            raise lost from None
        if cluster.pin.history != lineage.history:
            raise Setback("the cluster has begun a new history", refused=True) from None
        if found.HasField("committed") or found.HasField("declined"):
            return [0] * len(given)
        raise


def _attempt(
    cluster: Cluster, address: str, method: str, request: pb.Append | pb.Abandon, budget: Budget, lineage: Lineage
) -> Steps[Committed]:
    history, cursors = lineage.history, lineage.cursors
    started = time.monotonic()
    result = pb.AppendResult.FromString((yield from cluster.call(address, method, request, budget, history)))
    match result.WhichOneof("answer"):
        case "committed":
            cluster.pin.see(result.committed.last, history, result.applied_term)
            return _wire.committed(result.committed, cursors)
        case "conflict":
            broken = result.conflict.broken_clause
            cluster.pin.see(broken.position, history, result.applied_term)
            raise Conflict(broken.clause, cursors.hand_out(broken.position))
        case "declined":
            cluster.pin.see(result.declined.position, history, result.applied_term)
            raise _wire.declined(result.declined, cursors)
        case "invalid":
            invalid = _wire.invalid(result.invalid)
            yield from cluster.found_invalid(address, invalid, budget)
            raise invalid
        case "refused":
            setback = refusal(result.refused)
        case _:
            setback = Setback(result.unknown.reason or "the node gave an answer that this client does not know")
    cluster.failed(address, budget, started)
    raise setback


def abandon(cluster: Cluster, key: str, budget: Budget) -> Steps[Committed | None]:
    try:
        return (yield from settle(cluster, pb.Abandon(key=key), budget))
    except Declined:
        return None


def look_up(cluster: Cluster, key: str, budget: Budget) -> Steps[Committed | None]:
    found = yield from _ask(cluster, "Store/LookUp", pb.LookUp(key=key), pb.KeyLookup, budget, cluster.pin.admit_call)
    if found.HasField("declined"):
        raise _wire.declined(found.declined, cluster.pin.cursors)
    return _wire.committed(found.committed, cluster.pin.cursors) if found.HasField("committed") else None


def read(
    cluster: Cluster, selection: pb.Selection, after: int, before: int | None, at_least: int | None, budget: Budget
) -> Steps[ReadResult]:
    selection.MergeFrom(pb.Selection(after=after, before=before))
    request = pb.Read(selections=[selection], at_least=at_least)

    def admit() -> Lineage:
        lineage = cluster.pin.admit_call()
        request.selections[0].after = lineage.position_of("after", after or 0)
        if before is not None:
            request.selections[0].before = lineage.before(before)
        if at_least is not None:
            # A read that may lag still reaches all that this client has written or seen.
            request.at_least = max(lineage.position_of("at_least", at_least), cluster.pin.last_seen)
        return lineage

    result = yield from _ask(cluster, "Store/Read", request, pb.ReadResult, budget, admit)
    yield from _finish(cluster, request.selections, result, budget)
    matches, cursors = result.matches[0], cluster.pin.cursors
    events = [_wire.stored(event, cursors) for event in matches.events]
    return ReadResult(events, cursors.hand_out(result.head), matches.truncated)


def count(cluster: Cluster, query: Query, since: datetime | None, until: datetime | None, budget: Budget) -> Steps[int]:
    result = yield from select(cluster, [_wire.selection(query, pb.Selection.COUNT, since, until)], None, budget)
    return result.matches[0].count


def sum_amounts(
    cluster: Cluster, query: Query, since: datetime | None, until: datetime | None, budget: Budget
) -> Steps[int]:
    result = yield from select(cluster, [_wire.selection(query, pb.Selection.SUM, since, until)], None, budget)
    return int(result.matches[0].sum or 0)


def select(
    cluster: Cluster, selections: Sequence[pb.Selection], at_least: int | None, budget: Budget
) -> Steps[pb.ReadResult]:
    """Reads each selection whole, as of one head. Their positions are ones that the client has seen for itself."""
    result = yield from _read(cluster, selections, at_least, budget)
    yield from _finish(cluster, selections, result, budget)
    return result


def _finish(cluster: Cluster, selections: Sequence[pb.Selection], result: pb.ReadResult, budget: Budget) -> Steps[None]:
    """A node cuts an answer short at a few megabytes."""
    for selection, matches in zip(selections, result.matches, strict=True):
        while matches.truncated and not (selection.HasField("limit") and len(matches.events) >= selection.limit):
            # The log up to the head never changes, so any node that has reached it can give the rest.
            rest = before(selection, result.head + 1)
            if matches.events and selection.mode == pb.Selection.BACKWARDS:
                rest.before = matches.events[-1].position
            elif matches.events:
                rest.after = matches.events[-1].position
            if selection.HasField("limit"):
                rest.limit -= len(matches.events)
            page = (yield from _read(cluster, [rest], result.head, budget)).matches[0]
            matches.events.extend(page.events)
            matches.truncated = page.truncated


def before(selection: pb.Selection, position: int) -> pb.Selection:
    """A copy that selects nothing from this position on."""
    copy = pb.Selection()
    copy.CopyFrom(selection)
    copy.before = min(selection.before, position) if selection.HasField("before") else position
    return copy


def _read(
    cluster: Cluster, selections: Sequence[pb.Selection], at_least: int | None, budget: Budget
) -> Steps[pb.ReadResult]:
    # A read that may lag still reaches all that this client has written or seen.
    wanted = None if at_least is None else max(at_least, cluster.pin.last_seen)
    request = pb.Read(selections=selections, at_least=wanted)
    return (yield from _ask(cluster, "Store/Read", request, pb.ReadResult, budget, cluster.pin.admit_call))


def head(cluster: Cluster, budget: Budget) -> Steps[int]:
    """A fresh one, for a subscription, which may carry on where other calls may not."""
    return (yield from _ask(cluster, "Store/Read", pb.Read(), pb.ReadResult, budget, lambda: cluster.pin.lineage)).head


def _ask(
    cluster: Cluster,
    method: str,
    request: pb.Read | pb.LookUp,
    answer: type[AnswerT],
    budget: Budget,
    admit: Callable[[], Lineage],
) -> Steps[AnswerT]:
    return (yield from repeat(cluster, method, request, answer, budget, admit, lambda a: (a.head, a.applied_term)))[0]


def repeat(
    cluster: Cluster,
    method: str,
    request: Message,
    answer: type[MessageT],
    budget: Budget,
    admit: Callable[[], Lineage],
    reach: Callable[[MessageT], tuple[int, int]],
) -> Steps[tuple[MessageT, Lineage]]:
    """Any call that is safe to repeat.

    `admit` is asked before each attempt, and puts the caller's positions into the request. `reach` gives the position
    that an answer proves, and its term or 0.
    """
    reason = "the call had no time left"
    while budget.left() and not cluster.closed:
        try:
            address = yield from cluster.choose(budget)
            lineage = admit()
            found = answer.FromString((yield from cluster.call(address, method, request, budget, lineage.history)))
            position, term = reach(found)
            cluster.pin.see(position, lineage.history, term)
            return found, lineage
        except Setback as setback:
            reason = str(setback)
            yield budget.pause(setback.retry_after)
    raise Refused("the client is closed" if cluster.closed else reason)
