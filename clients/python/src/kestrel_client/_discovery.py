"""Finds the cluster that a new client is for, before any call is sent."""

import math
import time

from ._addresses import cluster_of, descends, doubt_about, implied_cluster, is_of, may_be_away
from ._errors import Invalid
from ._hosts import address_of, hosts_of
from ._proto.admin_pb2 import NodeStatus, StatusRequest
from ._steps import Budget, Call, Calls, Metadata, Setback, Steps

# How long after the first reply a silent address holds up a client whose addresses do not name their cluster. If that
# reply is prompt, this fits into one attempt.
_SILENCE_SECONDS = 0.9


def statuses(
    addresses: list[str], metadata: Metadata, timeout: float, replied_at: list[float] | None = None
) -> Steps[dict[str, NodeStatus | Setback | Invalid]]:
    """Asks them all at once."""
    calls = tuple(Call(a, "/kestrel.v1.Admin/Status", StatusRequest(), metadata, timeout) for a in addresses)
    try:
        outcomes = (
            [(yield calls[0])] if len(calls) == 1 else (yield Calls(calls, [] if replied_at is None else replied_at))
        )
    except (Setback, Invalid) as failure:
        outcomes = [failure] * len(calls)
    for outcome in outcomes:
        if not isinstance(outcome, bytes | Setback | Invalid):
            raise outcome
    return {
        address: NodeStatus.FromString(outcome) if isinstance(outcome, bytes) else outcome
        for address, outcome in zip(addresses, outcomes, strict=True)
    }


class Discovery:
    """Without an id there must be only one address. Every host of it is heard, and all must be of one cluster."""

    def __init__(self, name: str | None, seeds: list[str], history: str | None) -> None:
        self._name = name
        self._seeds = seeds
        self._history = history
        self._wait_until = math.inf
        self._silent: frozenset[str] = frozenset()

    def find(self, metadata: Metadata, budget: Budget) -> Steps[tuple[str, NodeStatus, list[str]]]:
        """A ready node of the cluster, its status, and the addresses to avoid. Otherwise `Setback` or `Invalid`."""
        began = time.monotonic()
        hosts, resolved = yield from hosts_of(self._seeds, min(budget.for_attempt(), budget.left() / 4))
        started = time.monotonic()
        # A silent address must leave time for the call itself.
        timeout = min(budget.for_attempt(), budget.left() / 2) if len(hosts) > 1 else budget.for_attempt()
        replied_at: list[float] = []
        outcomes = yield from statuses(hosts, metadata, timeout, replied_at)
        ended = time.monotonic()
        nodes = {address: node for address, node in outcomes.items() if isinstance(node, NodeStatus)}
        # A look-up that was too slow has hidden the hosts, and says nothing of them.
        unasked = frozenset() if resolved else self._silent.difference(outcomes)
        self._silent = unasked | self._silent_among(outcomes)
        denial = next((outcome for outcome in outcomes.values() if isinstance(outcome, Invalid)), None)
        if not nodes and not denial:
            budget.note_failure(ended - started)
            raise Setback("; ".join(f"{address}: {outcome}" for address, outcome in outcomes.items()))
        # The waits of several calls add up, or short ones would never get past a lost machine.
        self._wait_until = min(self._wait_until, min(replied_at, default=started) + _SILENCE_SECONDS)
        silent = not resolved or (len(nodes) < len(outcomes) and ended - started > timeout / 2)
        waits = silent and ended < self._wait_until
        cluster = self._name or (None if waits else implied_cluster(self._seeds, nodes))
        own = {address: node for address, node in nodes.items() if cluster and self._is_own(cluster, node, nodes)}
        ready = [address for address, node in own.items() if node.ready]
        if waits and not ready:
            budget.note_failure(ended - began)
            raise Setback("not every address has answered yet")
        if cluster and not self._name and (doubt := doubt_about(cluster, nodes, self._silent)):
            budget.note_failure(ended - began)
            raise Setback(doubt)
        if ready:
            # One that has yet to hear of a vouch has fewer ancestors.
            best = max(ready, key=lambda address: len(own[address].ancestors))
            return best, own[best], [address for address in self._seeds if address not in map(address_of, ready)]
        for address, node in nodes.items():
            if address in own or not node.history:
                raise Setback(f"{node.node} is not ready: {node.waiting_for}")
        if denial:
            raise denial
        for address, node in nodes.items():
            if node.ready:
                wanted = f"{cluster} with the history {self._history}" if self._history else cluster
                found = f"{address} is of the cluster {cluster_of(node)}, and has the history {node.history}"
                why = f"no node of the cluster {wanted} answers. {found}"
                if may_be_away(self._seeds, nodes, self._silent):
                    budget.note_failure(ended - began)
                    raise Setback(why)
                raise Invalid("OTHER_HISTORY", "addresses", why)
        raise Setback("no node of the cluster can be reached")

    def _silent_among(self, outcomes: dict[str, NodeStatus | Setback | Invalid]) -> frozenset[str]:
        """Once gRPC has given a silent address up, calls to it fail at once. So it stays silent until it refuses."""
        return frozenset(
            address
            for address, outcome in outcomes.items()
            if isinstance(outcome, Setback)
            and "refused" not in str(outcome)
            and (address in self._silent or str(outcome).startswith("DEADLINE_EXCEEDED"))
        )

    def _is_own(self, cluster: str, node: NodeStatus, nodes: dict[str, NodeStatus]) -> bool:
        if self._history and node.history != self._history and not descends(node, self._history):
            return False
        return any(is_of(cluster, other) and is_of(node.history, other) for other in nodes.values())
