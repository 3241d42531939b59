"""Which node to call, and what the client has learnt: the cluster and its members."""

import math
import random
import re
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import replace

from google.protobuf.message import Message

from . import _addresses
from ._discovery import Discovery, statuses
from ._errors import Invalid
from ._homes import HOME_REVIEW_SECONDS, PROBE_SECONDS, REVIEW_SECONDS, Homes
from ._hosts import HostChoice, address_of
from ._pin import Pin
from ._proto import admin_pb2
from ._steps import Budget, Call, Metadata, Pending, Setback, Steps
from ._transfers import Transfers, may_be_long

# An attempt that fails after this long was not refused, but left waiting.
_STUCK_SECONDS = 0.5
# How long a node gets to say that the client's history is still there.
_WITNESS_SECONDS = 1.0


def _bearer(token: str) -> str:
    """Takes the content of a token's file, with its line's end and any byte order mark."""
    secret = token.removeprefix("\ufeff").strip()
    if not re.fullmatch(r"[ -~]+", secret):
        raise Invalid("UNAUTHENTICATED", "token", "must be one line of ASCII; save and read its file as UTF-8")
    return f"Bearer {secret}"


class Cluster:
    """Sends every call to one node, its home, which is a voter when one can be reached."""

    def __init__(
        self, addresses: Iterable[str], history: str | None, token: str | Callable[[], str] | None, zone: str | None
    ) -> None:
        name, self._seeds = _addresses.parse(addresses)
        # A history names its cluster too, and goes with every call.
        self._discovery = None if history and not name else Discovery(name, self._seeds, history)
        self._token = token
        self._lock = threading.Lock()
        self._homes = Homes(self._seeds, zone)
        self._hosts = HostChoice()
        self._transfers = Transfers()
        self._silent_at: dict[str, float] = {}
        self._waited_for: dict[str, float] = {}
        self._current: str | None = None
        self._review_at = 0.0
        self._ask_who_leads_at = 0.0
        self.pin = Pin(history)
        self.closed = False

    def metadata(self, history: str | None) -> Metadata:
        token = self._token() if callable(self._token) else self._token
        headers = {"kestrel-history": history, "authorization": token and _bearer(token)}
        return tuple((name, value) for name, value in headers.items() if value)

    def avoid(self, address: str) -> None:
        with self._lock:
            self._homes.note_failure(address)
            if self._current == address:
                self._current = None

    def choose(self, budget: Budget) -> Steps[str]:
        """Returns only once the history is pinned, so no call can go to a cluster that has another."""
        with self._lock:
            if self._current and time.monotonic() < self._review_at:
                return self._current
            # Other calls carry on with the current node while this one reviews it.
            self._review_at = time.monotonic() + HOME_REVIEW_SECONDS
            address = self._current or self._homes.next_to_try()
            searching = self._homes.leader and not self._current
            patience = self._homes.next_patience(address) if searching else math.inf
        if discovery := self._discovery:
            address, status, others = yield from discovery.find(self.metadata(None), budget)
            self.pin.follow(status)
            self._discovery = None
            for other in others:
                self.avoid(other)
            yield from self._learn(address, status, budget)
        else:
            if address in self._seeds and not self._homes.is_voter(address):
                address = yield from self._hosts.choose(address, min(PROBE_SECONDS, budget.left() / 4))
            self._hosts.note(address, ready=False)
            status = yield from self._status(address, budget, patience)
        self._hosts.note(address, ready=True)
        if self._homes.is_voter(address_of(address)):
            # All hosts of a member's own name are that one node.
            address = address_of(address)
        if not status.leader:
            # It may be cut off, and would then lag for ever. So it gets only this one call.
            self.avoid(address)
            return address
        with self._lock:
            homes = self._homes.for_calls()
        for home in homes:
            if home == address or (yield from self._serves(home, budget)):
                address = home
                break
        with self._lock:
            self._current = address
        return address

    def for_subscription(self, address: str, budget: Budget) -> Steps[str]:
        """This node, unless it leads and two followers serve. A lone follower is needed for every commit too."""
        with self._lock:
            due = time.monotonic() >= self._ask_who_leads_at
            if due:
                self._ask_who_leads_at = time.monotonic() + REVIEW_SECONDS
        if due:
            yield from self._serves(address, budget)
        with self._lock:
            followers = self._homes.followers() if address == self._homes.leader else []
        serving = []
        for follower in followers if len(followers) > 1 else []:
            if (yield from self._serves(follower, budget)):
                serving.append(follower)
        return random.choice(self._homes.nearest(serving)) if len(serving) > 1 else address

    def _serves(self, address: str, budget: Budget) -> Steps[bool]:
        """For a node that the caller can do without, so it gets little time."""
        if not self._homes.serves(address):
            started = time.monotonic()
            try:
                yield from self._status(address, Budget(min(PROBE_SECONDS, budget.left() / 4)))
            except (Setback, Invalid):
                if time.monotonic() - started > PROBE_SECONDS / 2:
                    with self._lock:
                        self._homes.note_absence(address)
            if not self._homes.serves(address):
                self.avoid(address)
        return self._homes.serves(address)

    def call(
        self, address: str, method: str, request: Message, budget: Budget, history: str | None, most: float = math.inf
    ) -> Steps[bytes]:
        started = time.monotonic()
        metadata = self.metadata(history)
        call = Call(address, f"/kestrel.v1.{method}", request, metadata, min(most, budget.for_attempt()))
        try:
            reply: bytes | Pending = yield (replace(call, longest=budget.left()) if may_be_long(call) else call)
            if isinstance(reply, Pending):
                return (yield from self._transfers.outwait(call, reply, budget))
        except Setback:
            self.failed(address, budget, started)
            raise
        except Invalid as invalid:
            yield from self.found_invalid(address, invalid, budget)
            raise
        return reply

    def failed(self, address: str, budget: Budget, started: float) -> None:
        took = time.monotonic() - started
        budget.note_failure(took)
        if took > _STUCK_SECONDS:
            with self._lock:
                self._homes.note_absence(address)
        self.avoid(address)

    def found_invalid(self, address: str, invalid: Invalid, budget: Budget) -> Steps[None]:
        """Raises a `Setback` if the node does not speak for the client's cluster."""
        # It may be one stray node, and the next call may find the right ones.
        if invalid.kind in ("OTHER_HISTORY", "UNAUTHENTICATED"):
            self.avoid(address)
        if invalid.kind != "OTHER_HISTORY":
            return
        status = (yield from self._witnesses([address], budget.for_attempt())).get(address)
        if status is None:
            raise Setback(f"{address} has another history, and has not said which", refused=True)
        yield from self._pass_over_if_it_may_be(address, status, budget)

    def _pass_over_if_it_may_be(self, address: str, status: admin_pb2.NodeStatus, budget: Budget) -> Steps[None]:
        """For a node that has turned the client's history away. Returns only if that is the cluster's word."""
        pinned = self.pin.history or ""
        if status.history == pinned or self.pin.has_left(status.history) or not status.ready:
            raise Setback(f"{address} and this client were not yet in the same history", refused=True)
        # If it is of this cluster, that has gone on, and the client may not follow.
        if not _addresses.is_of(pinned, status) and (yield from self._may_be_stray(address, budget, status)):
            raise Setback(f"{address} has another history, and may belong to another cluster", refused=True)

    def _may_be_stray(self, foreign: str, budget: Budget, its: admin_pb2.NodeStatus | None = None) -> Steps[bool]:
        """Beside an address of another cluster the client's own voters are still there, if with no leader."""
        with self._lock:
            # A machine that was lost would otherwise use up the time of every call.
            lately = time.monotonic() - REVIEW_SECONDS
            self._silent_at = {a: at for a, at in self._silent_at.items() if at > lately}
            others = [a for a in self._homes.known() if a != foreign and a not in self._silent_at]
            # Those that were silent before are asked together, since a short call cannot wait for each in turn.
            suspects = [a for a in others if a in self._waited_for]
            rounds = [[a] for a in others if a not in suspects] + ([suspects] if suspects else [])
        own_voters = set()
        heard = {address_of(foreign): its or admin_pb2.NodeStatus()}
        for addresses in rounds:
            started, timeout = time.monotonic(), min(_WITNESS_SECONDS, budget.left())
            answers = yield from self._witnesses(addresses, timeout)
            heard |= answers
            waited = min(timeout, time.monotonic() - started)
            with self._lock:
                self._waited_for = {a: seconds for a, seconds in self._waited_for.items() if a not in answers}
            for status in answers.values():
                voters = {member.id: member.grpc_address for member in status.members if member.voter}
                # A read replica proves nothing, since it outlives a restore.
                if _addresses.is_of(self.pin.history or "", status) and status.node in voters:
                    own_voters.add(status.node)
                    # A restore may leave a voter behind too, so only a majority outweighs one of their own addresses.
                    if foreign not in voters.values() or len(own_voters) > len(voters) / 2:
                        return True
            silent = [a for a in addresses if a not in answers]
            if silent and waited >= timeout / 2 and not self._have_had_their_time(silent, waited):
                return True  # the call had too little time left to tell
        return self._may_be_away(heard)

    def _may_be_away(self, heard: dict[str, admin_pb2.NodeStatus]) -> bool:
        """Whether its own voters may only be paused or restarting: no other cluster has most of their addresses."""
        with self._lock:
            known = self._homes.known()
            voters = list(filter(self._homes.is_voter, known))
        strangers = {a: node for a, node in heard.items() if not _addresses.is_of(self.pin.history or "", node)}
        if voters:
            return _addresses.may_be_away(voters, strangers)
        # Before it has heard its cluster, only a rehearsal is a sign that this still runs.
        rehearses = any(not ancestor.same_cluster for node in strangers.values() for ancestor in node.ancestors)
        return rehearses and _addresses.may_be_away(known, strangers, silent=known)

    def _witnesses(self, addresses: list[str], timeout: float) -> Steps[dict[str, admin_pb2.NodeStatus]]:
        """The status of each that answers. The client may move to the history of one."""
        outcomes = yield from statuses(addresses, self.metadata(None), timeout)
        answers = {address: node for address, node in outcomes.items() if isinstance(node, admin_pb2.NodeStatus)}
        for status in answers.values():
            self.pin.follow(status)
        return answers

    def _have_had_their_time(self, silent: list[str], waited: float) -> bool:
        """The waits of several calls add up, or short ones would never notice a restore beside a lost machine."""
        with self._lock:
            totals = {a: self._waited_for.get(a, 0.0) + waited for a in silent}
            if min(totals.values()) <= _WITNESS_SECONDS / 2:
                self._waited_for |= totals
                return False
            self._waited_for |= dict.fromkeys(silent, 0.0)
            self._silent_at |= dict.fromkeys(silent, time.monotonic())
            return True

    def _status(self, address: str, budget: Budget, most: float = math.inf) -> Steps[admin_pb2.NodeStatus]:
        reply = yield from self.call(address, "Admin/Status", admin_pb2.StatusRequest(), budget, None, most)
        status = admin_pb2.NodeStatus.FromString(reply)
        yield from self._learn(address, status, budget)
        return status

    def _learn(self, address: str, status: admin_pb2.NodeStatus, budget: Budget) -> Steps[None]:
        """Raises unless the node is ready, and of the client's history."""
        self.pin.follow(status)
        if not status.ready or not status.history:
            self.avoid(address)
            raise Setback(f"{status.node} is not ready: {status.waiting_for}")
        if status.history != self.pin.history:
            self.avoid(address)
            yield from self._pass_over_if_it_may_be(address, status, budget)
            advice = "Check the address; after a restore or a loss, drop every saved position and connect afresh"
            message = f"{address} has history {status.history}, not {self.pin.history}. {advice}"
            raise Invalid("OTHER_HISTORY", "history", message)
        with self._lock:
            self._homes.learn(address_of(address), status)
