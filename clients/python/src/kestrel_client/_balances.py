"""The balances under a prefix, as of one head. If a node fails, another carries on from the last tag."""

import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

from ._cluster import Cluster
from ._cursors import Cursors, cursor_of
from ._errors import Invalid, Refused
from ._model import text
from ._proto import store_pb2 as pb
from ._steps import Budget, Receive, Setback, Steps, Subscribe

_METHOD = "/kestrel.v1.Store/Balances"
# A node that is searching sends a page each second.
_PATIENCE_SECONDS = 3.0


class Balance(NamedTuple):
    """`type` and `position` are those of the tag's newest event of the types asked for, or None if it has none."""

    tag: str
    balance: int
    type: str | None
    position: int | None


@dataclass(frozen=True)
class Balances:
    """In the order of their tags' bytes. Subscribe after `head` to keep them up to date."""

    balances: list[Balance]
    head: int

    @property
    def cursor(self) -> int:
        """Of `head`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.head)


class BalancePages:
    def __init__(
        self, cluster: Cluster, rule: str, prefix: str, types: str | Iterable[str], at_least: int | None, timeout: float
    ) -> None:
        self._cluster = cluster
        names = [text("types", name) for name in ([types] if isinstance(types, str) else types)]
        self._request = pb.BalancesRequest(rule=text("rule", rule), prefix=text("prefix", prefix), types=names)
        self._at_least = at_least
        self._timeout = timeout
        self._address = ""
        self._history = ""
        self._stream: Any = None
        self._has_ended = False

    def next(self) -> Steps[Balances | None]:
        """Only the last page may be empty. After that it returns None."""
        while not self._has_ended:
            page = yield from self._next_message()
            if not self._request.HasField("resume"):
                self._request.resume.CopyFrom(pb.BalanceBookmark(head=page.head, rule=page.rule))
            if page.tags:
                self._request.resume.after_tag = page.tags[-1]
            self._has_ended = page.last
            if page.tags or page.last:
                return _decode(page, self._cluster.pin.cursors)
        return None

    def whole(self) -> Steps[Balances]:
        rows: list[Balance] = []
        head = 0
        while page := (yield from self.next()):
            rows += page.balances
            head = page.head
        return Balances(rows, head)

    def close(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
            self._stream = None

    def _next_message(self) -> Steps[pb.BalancePage]:
        budget = Budget(self._timeout, patience=_PATIENCE_SECONDS)
        reason = "the call had no time left"
        while budget.left() and not self._cluster.closed:
            try:
                if self._stream is None:
                    yield from self._open(budget)
                return (yield from self._receive(budget))
            except Setback as setback:
                self.close()
                reason = str(setback)
                yield budget.pause(setback.retry_after)
        raise Refused("the client is closed" if self._cluster.closed else reason)

    def _open(self, budget: Budget) -> Steps[None]:
        home = yield from self._cluster.choose(budget)
        self._address = yield from self._cluster.for_subscription(home, budget)
        pin = self._cluster.pin
        lineage = pin.admit_call()
        self._history = lineage.history
        if self._at_least is not None and not self._request.HasField("resume"):
            # A read that may lag still reaches all that this client has written or seen.
            self._request.at_least = max(lineage.position_of("at_least", self._at_least), pin.last_seen)
        self._stream = yield Subscribe(self._address, self._request, self._cluster.metadata(self._history), _METHOD)

    def _receive(self, budget: Budget) -> Steps[pb.BalancePage]:
        started = time.monotonic()
        try:
            page = pb.BalancePage.FromString((yield Receive(self._stream, budget.for_attempt())))
        except Setback:
            self._cluster.failed(self._address, budget, started)
            raise
        except Invalid as invalid:
            yield from self._cluster.found_invalid(self._address, invalid, budget)
            raise
        self._cluster.pin.see(page.head, self._history, page.applied_term)
        return page


def _decode(page: pb.BalancePage, cursors: Cursors) -> Balances:
    balances = list(page.balances)
    for row, exact in page.large_balances.items():
        balances[row] = int(exact)
    names = [name or None for name in page.type_names]
    types = [names[number] for number in page.types]
    positions = [cursors.hand_out(position) if position else None for position in page.positions]
    rows = list(map(Balance._make, zip(page.tags, balances, types, positions, strict=True)))
    return Balances(rows, cursors.hand_out(page.head))
