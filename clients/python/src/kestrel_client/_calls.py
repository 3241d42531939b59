"""Appends and reads, each tried until it has a final answer or its time runs out."""

import time
from collections.abc import Sequence
from dataclasses import replace
from typing import TypeVar
from uuid import UUID

from . import _wire
from ._cluster import Cluster
from ._errors import Conflict, Declined, Invalid, KeyReused, Refused, Unknown
from ._model import Clause, Committed, Query, ReadResult
from ._proto import store_pb2 as pb
from ._steps import Budget, Setback, Steps, refusal

AnswerT = TypeVar("AnswerT", pb.ReadResult, pb.KeyLookup)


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
    made_in = cluster.pin.history_of_a_call()
    named = None if given_in is None else str(UUID(str(given_in)))
    positions = [clause.after or 0 for clause in given]
    furthest = 0 if named else cluster.pin.furthest_stored(positions)
    while budget.left() and not cluster.closed:
        address = None
        try:
            address = yield from cluster.choose(budget)
            if not budget.left():
                break
            history = cluster.pin.admit_call(made_in, furthest)
            if named:
                cluster.pin.admit_reader(named, max(positions, default=0))
            return (yield from _attempt(cluster, address, method, request, budget, history))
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


def _attempt(
    cluster: Cluster, address: str, method: str, request: pb.Append | pb.Abandon, budget: Budget, history: str
) -> Steps[Committed]:
    started = time.monotonic()
    result = pb.AppendResult.FromString((yield from cluster.call(address, method, request, budget, history)))
    match result.WhichOneof("answer"):
        case "committed":
            cluster.pin.see(result.committed.last, history, result.applied_term)
            return replace(_wire.committed(result.committed), last=cluster.pin.hand_out(result.committed.last))
        case "conflict":
            broken = result.conflict.broken_clause
            cluster.pin.see(broken.position, history, result.applied_term)
            raise Conflict(broken.clause, broken.position)
        case "declined":
            cluster.pin.see(result.declined.position, history, result.applied_term)
            raise _wire.declined(result.declined)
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
    found = yield from _ask(cluster, "Store/LookUp", pb.LookUp(key=key), pb.KeyLookup, budget, furthest=0)
    return _wire.committed(found.committed) if found.HasField("committed") else None


def read(
    cluster: Cluster,
    query: Query,
    after: int,
    before: int | None,
    limit: int | None,
    backwards: bool,
    at_least: int | None,
    budget: Budget,
) -> Steps[ReadResult]:
    mode = pb.Selection.BACKWARDS if backwards else pb.Selection.FORWARDS
    selection = pb.Selection(query=_wire.query(query), after=after, before=before, mode=mode, limit=limit)
    furthest = cluster.pin.furthest_stored([after, at_least or 0])
    result = yield from select(cluster, [selection], at_least, budget, furthest)
    matches = result.matches[0]
    events = [_wire.stored(event) for event in matches.events]
    return ReadResult(events, cluster.pin.hand_out(result.head), matches.truncated)


def count(cluster: Cluster, query: Query, budget: Budget) -> Steps[int]:
    result = yield from select(cluster, [pb.Selection(query=_wire.query(query), mode=pb.Selection.COUNT)], None, budget)
    return result.matches[0].count


def sum_amounts(cluster: Cluster, query: Query, budget: Budget) -> Steps[int]:
    result = yield from select(cluster, [pb.Selection(query=_wire.query(query), mode=pb.Selection.SUM)], None, budget)
    return int(result.matches[0].sum or 0)


def select(
    cluster: Cluster, selections: Sequence[pb.Selection], at_least: int | None, budget: Budget, furthest: int = 0
) -> Steps[pb.ReadResult]:
    """Reads each selection whole, as of one head. A node cuts an answer short at a few megabytes.

    `furthest` is that of the positions that a caller gave, and that the client has not seen for itself.
    """
    result = yield from _read(cluster, selections, at_least, budget, furthest)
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
    return result


def before(selection: pb.Selection, position: int) -> pb.Selection:
    """A copy that selects nothing from this position on."""
    copy = pb.Selection()
    copy.CopyFrom(selection)
    copy.before = min(selection.before, position) if selection.HasField("before") else position
    return copy


def _read(
    cluster: Cluster, selections: Sequence[pb.Selection], at_least: int | None, budget: Budget, furthest: int = 0
) -> Steps[pb.ReadResult]:
    # A read that may lag still reaches all that this client has written or seen.
    wanted = None if at_least is None else max(at_least, cluster.pin.last_seen)
    request = pb.Read(selections=selections, at_least=wanted)
    return (yield from _ask(cluster, "Store/Read", request, pb.ReadResult, budget, furthest))


def head(cluster: Cluster, budget: Budget) -> Steps[int]:
    """A fresh one, for a subscription, which may carry on where other calls may not."""
    return (yield from _ask(cluster, "Store/Read", pb.Read(), pb.ReadResult, budget, furthest=None)).head


def _ask(
    cluster: Cluster,
    method: str,
    request: pb.Read | pb.LookUp,
    answer: type[AnswerT],
    budget: Budget,
    furthest: int | None,
) -> Steps[AnswerT]:
    """`furthest` is that of the caller's positions in the request, or None if no caller has made it."""
    reason = "the call had no time left"
    pin = cluster.pin
    made_in = pin.history_of_a_call()
    while budget.left() and not cluster.closed:
        try:
            address = yield from cluster.choose(budget)
            history = pin.admit_reader(None, 0) if furthest is None else pin.admit_call(made_in, furthest)
            found = answer.FromString((yield from cluster.call(address, method, request, budget, history)))
            pin.see(found.head, history, found.applied_term)
            return found
        except Setback as setback:
            reason = str(setback)
            yield budget.pause(setback.retry_after)
    raise Refused("the client is closed" if cluster.closed else reason)
