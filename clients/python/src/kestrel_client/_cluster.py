"""Which node to call, and what the client has learnt: the members, the history and the furthest position."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterable
from uuid import UUID

from google.protobuf.message import Message

from ._errors import Invalid
from ._proto import admin_pb2
from ._steps import Budget, Call, Metadata, Setback, Steps

# How often to ask who leads, and how long a node that has failed is not sought out as the leader.
_REVIEW_SECONDS = 5.0


class Cluster:
    """Sends every call to one node, which is the leader when it can be reached. Any other node passes appends on."""

    def __init__(self, seeds: Iterable[str], history: UUID | None, token: str | Callable[[], str] | None) -> None:
        self._seeds = list(seeds)
        if not self._seeds:
            raise ValueError("give the host:port of at least one node")
        self._token = token
        self._lock = threading.Lock()
        self._failed_at = dict.fromkeys(self._seeds, -math.inf)
        self._current: str | None = None
        self._review_at = 0.0
        self.history = history
        self.last_seen = 0
        self.closed = False

    def see(self, position: int) -> None:
        with self._lock:
            self.last_seen = max(self.last_seen, position)

    def metadata(self) -> Metadata:
        token = self._token() if callable(self._token) else self._token
        headers = {"kestrel-history": self.history and str(self.history), "authorization": token and f"Bearer {token}"}
        return tuple((name, value) for name, value in headers.items() if value)

    def avoid(self, address: str) -> None:
        with self._lock:
            if address in self._failed_at:
                self._failed_at[address] = time.monotonic()
            if self._current == address:
                self._current = None

    def choose(self, budget: Budget) -> Steps[str]:
        """Returns only once the history is pinned, so no call can go to a cluster that has another."""
        with self._lock:
            if self._current and time.monotonic() < self._review_at:
                return self._current
            # Other calls carry on with the current node while this one reviews it.
            self._review_at = time.monotonic() + _REVIEW_SECONDS
            address = self._current or min(self._failed_at, key=lambda a: (self._failed_at[a], random.random()))
        status = yield from self._status(address, budget)
        if not status.leader:
            # It may be cut off, and would then lag for ever. So it gets only this one call.
            self.avoid(address)
            return address
        leader = next((member.grpc_address for member in status.members if member.id == status.leader), "")
        if status.leader != status.node and self._failed_at.get(leader, math.inf) < time.monotonic() - _REVIEW_SECONDS:
            try:
                if (yield from self._status(leader, budget)).leader:
                    address = leader
            except (Setback, Invalid):
                pass
        with self._lock:
            self._current = address
        return address

    def call(self, address: str, method: str, request: Message, budget: Budget) -> Steps[bytes]:
        started = time.monotonic()
        try:
            reply: bytes = yield Call(address, f"/kestrel.v1.{method}", request, self.metadata(), budget.for_attempt())
        except Setback:
            self.failed(address, budget, started)
            raise
        except Invalid as invalid:
            self.found_invalid(address, invalid)
            raise
        return reply

    def failed(self, address: str, budget: Budget, started: float) -> None:
        budget.note_failure(time.monotonic() - started)
        self.avoid(address)

    def found_invalid(self, address: str, invalid: Invalid) -> None:
        # It may be one stray node, and the next call may find the right ones.
        if invalid.kind in ("OTHER_HISTORY", "UNAUTHENTICATED"):
            self.avoid(address)

    def _status(self, address: str, budget: Budget) -> Steps[admin_pb2.NodeStatus]:
        reply = yield from self.call(address, "Admin/Status", admin_pb2.StatusRequest(), budget)
        status = admin_pb2.NodeStatus.FromString(reply)
        if not status.ready or not status.history:
            self.avoid(address)
            raise Setback(f"{status.node} is not ready: {status.waiting_for}")
        voters = [member.grpc_address for member in status.members if member.voter]
        with self._lock:
            self.history = self.history or UUID(status.history)
            if self.history == UUID(status.history):
                # Only a full list from a node that has a leader says who has left.
                kept = self._seeds if status.leader and all(voters) else self._failed_at
                self._failed_at = {a: self._failed_at.get(a, -math.inf) for a in [*kept, *voters] if a}
                return status
        self.avoid(address)
        raise Invalid("OTHER_HISTORY", "history", f"{address} has history {status.history}, not {self.history}")
