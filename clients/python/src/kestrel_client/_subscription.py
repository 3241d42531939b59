"""Follows the log, and moves to another node whenever its own fails."""

import logging
import math
import time
from datetime import datetime
from typing import Any
from uuid import UUID

from . import _calls, _wire
from ._cluster import Cluster
from ._cursors import LEAST_BASE, Position
from ._errors import Invalid, Refused
from ._model import Delivery, Query
from ._proto import store_pb2 as pb
from ._steps import Budget, Metadata, Receive, Setback, Steps, Subscribe

# Nodes report progress twice a second. This doubles while a subscription gets nowhere, in case the node is only slow.
_PATIENCE_SECONDS = 2.0
_MOST_PATIENCE_SECONDS = 30.0
_ASK_FOR_HEAD_SECONDS = 1.0
# Longer than a move to another node takes, so that an ordinary failover is not reported.
_WARN_AFTER_SECONDS = 3.0
_WARN_EVERY_SECONDS = 30.0

_LOG = logging.getLogger("kestrel_client")


class Subscription:
    def __init__(
        self,
        cluster: Cluster,
        query: Query,
        after: int,
        history: UUID | str | None,
        term: int = 0,
        since: datetime | None = None,
    ) -> None:
        self._cluster = cluster
        # The one that `_through` belongs to.
        self._history = "" if history is None else str(UUID(str(history)))
        # A cursor, or a position that was handed out. Until the subscription has advanced, it is converted anew.
        self._given = after if history is None or isinstance(after, Position) or after >= LEAST_BASE else None
        self._query = _wire.query(query)
        self._since_millis = _wire.millis_from("since", since)
        self._start = after
        self._through = after
        # Of an entry that was committed at or after `_through`, or 0.
        self._term = term
        self._last: pb.StoredEvent | None = None
        self._address = ""
        self._metadata: Metadata = ()
        self._stream: Any = None
        self._patience = _PATIENCE_SECONDS
        self._waiting_since = 0.0
        self._is_behind = False

    def next(self) -> Steps[Delivery | None]:
        """Waits through any outage. Returns None once the client is closed."""
        pauses = Budget(math.inf)
        warn_at = time.monotonic() + _WARN_AFTER_SECONDS
        while not self._cluster.closed:
            try:
                if self._stream is not None:
                    yield from self._leave_a_new_leader()
                if self._stream is None:
                    yield from self._open()
                return (yield from self._receive())
            except Setback as setback:
                if self._stream is not None:
                    self._cluster.avoid(self._address)
                if time.monotonic() - self._waiting_since > self._patience / 2:
                    self._patience = min(2 * self._patience, _MOST_PATIENCE_SECONDS)
                self.close()
                if time.monotonic() >= warn_at and not self._cluster.closed:
                    warn_at = time.monotonic() + _WARN_EVERY_SECONDS
                    _LOG.warning("No node is serving a subscription, which keeps trying. The last failure: %s", setback)
                yield pauses.pause(setback.retry_after)
            except Invalid as invalid:
                # A token that was good when the stream began may have been replaced since.
                if self._stream is not None and self._cluster.metadata(self._history) != self._metadata:
                    self.close()
                    continue
                if self._stream is None:
                    raise  # from a call, which has looked into it
                try:
                    yield from self._cluster.found_invalid(self._address, invalid, Budget(math.inf))
                except Setback:
                    self.close()
                    yield pauses.pause()
                    continue
                raise
        return None

    def close(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
            self._stream = None

    def _open(self) -> Steps[None]:
        self._note_progress()
        budget = Budget(math.inf, patience=self._patience)
        home = yield from self._cluster.choose(budget)
        self._address = yield from self._cluster.for_subscription(home, budget)
        if self._given is None:
            yield from self._cross_a_vouch()
        self._admit()
        yield from self._require_position_in_log()
        self._metadata = self._cluster.metadata(self._history)
        request = pb.SubscribeRequest(query=self._query, after=self._through, since_millis=self._since_millis)
        self._stream = yield Subscribe(self._address, request, self._metadata)
        self._note_progress()

    def _admit(self) -> None:
        lineage = self._cluster.pin.lineage
        if self._given is None:
            lineage.require_kept(self._history, self._through, self._term)
        else:
            self._start = self._through = lineage.position_of("after", self._given, term=self._term)
        self._history = lineage.history

    def _cross_a_vouch(self) -> Steps[None]:
        """No disk can prove that the base's last events are those that committed.

        But a leader stamped the last one received, so a log that has it at that position has the same events before it.
        """
        pin, last = self._cluster.pin, self._last
        if not pin.is_unproved(self._history, self._through):
            return
        if last is None and pin.is_unproved(self._history, self._start):
            return
        pinned = pin.lineage.history
        after = self._start if last is None else last.position - 1
        latest = pb.Selection(
            query=self._query,
            after=after,
            before=self._through + 1,
            since_millis=self._since_millis,
            mode=pb.Selection.BACKWARDS,
            limit=1,
        )
        try:
            result = yield from _calls.select(self._cluster, [latest], None, Budget(self._patience))
        except Refused as refused:
            raise Setback(str(refused)) from refused
        if pinned != pin.history:
            raise Setback("the cluster has begun a new history")
        if list(result.matches[0].events) == ([] if last is None else [last]):
            self._history = pinned

    def _leave_a_new_leader(self) -> Steps[None]:
        if (yield from self._cluster.for_subscription(self._address, Budget(math.inf))) != self._address:
            self.close()

    def _require_position_in_log(self) -> Steps[None]:
        """A node cannot tell a position that does not exist from one that it has yet to reach. A fresh read can."""
        if self._through <= self._cluster.pin.last_seen:
            return
        try:
            head = yield from _calls.head(self._cluster, Budget(self._patience))
        except Refused as refused:
            raise Setback(str(refused)) from refused
        self._admit()
        if self._through > head:
            message = f"is {self._through}, but the log ends at {head}, so the events between would be skipped"
            raise Invalid("BEYOND_HEAD", "after", message)

    def _receive(self) -> Steps[Delivery]:
        message = pb.Delivery.FromString((yield Receive(self._stream, self._patience)))
        self._cluster.pin.see(message.through, self._history, message.applied_term)
        if message.events:
            self._last = message.events[-1]
        if message.through > self._through:
            self._through, self._term, self._given = message.through, self._cluster.pin.term, None
            self._patience = _PATIENCE_SECONDS
            self._note_progress()
        elif not message.history:
            yield from self._check_that_the_log_is_idle()
        cursors = self._cluster.pin.cursors
        return Delivery([_wire.stored(event, cursors) for event in message.events], cursors.hand_out(self._through))

    def _note_progress(self) -> None:
        self._waiting_since = time.monotonic()
        self._is_behind = False

    def _check_that_the_log_is_idle(self) -> Steps[None]:
        """A node that is cut off from its peers reports the same position for ever. Only a fresh read shows that."""
        waited = time.monotonic() - self._waiting_since
        if self._is_behind:
            if waited > self._patience / 2:
                raise Setback(f"{self._address} has fallen behind")
        elif waited > _ASK_FOR_HEAD_SECONDS:
            try:
                yield from _calls.head(self._cluster, Budget(_PATIENCE_SECONDS))
            except Refused:
                pass
            except Invalid as invalid:
                # The cluster has been restored out of this node's reach, so the node will never have more.
                if invalid.kind == "OTHER_HISTORY":
                    self.close()
                    raise
            self._waiting_since = time.monotonic()
            self._is_behind = self._cluster.pin.last_seen > self._through
            if not self._is_behind:
                self._patience = _PATIENCE_SECONDS
