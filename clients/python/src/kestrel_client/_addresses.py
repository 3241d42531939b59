"""Address lists, which may name their cluster as `ID@host:port,host:port`, and which cluster a node is of."""

import re
from collections.abc import Collection, Iterable, Mapping

from ._errors import Invalid
from ._hosts import address_of, describe
from ._proto.admin_pb2 import NodeStatus

_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def parse(parts: Iterable[str]) -> tuple[str | None, list[str]]:
    """The cluster's id, if the list names it, and the addresses. It may be whole, or split at its commas."""
    entries = [entry.rpartition("@") for part in parts for entry in part.split(",")]
    names = {name.strip().lower() for name, at, _ in entries if at}
    addresses = list(dict.fromkeys(address.strip() for _, _, address in entries))
    if not addresses or not all(addresses):
        raise ValueError("give the host:port of at least one node, and no empty address")
    if not all(_ID.fullmatch(name) for name in names):
        raise ValueError("what stands before the @ is not a cluster's id; 'kestrel status' prints the list with its id")
    if len(names) > 1:
        raise ValueError(f"the addresses name two clusters, {' and '.join(sorted(names))}")
    return next(iter(names), None), addresses


def is_of(cluster: str, node: NodeStatus) -> bool:
    """Any history that a cluster has or had names it. A rehearsal is another cluster."""
    return node.history == cluster or any(a.history == cluster and a.same_cluster for a in node.ancestors)


def descends(node: NodeStatus, history: str) -> bool:
    return any(ancestor.history == history for ancestor in node.ancestors)


def cluster_of(node: NodeStatus, others: Iterable[NodeStatus] = ()) -> str:
    """Its first history. A node of an earlier release lists no ancestors, so one of the others may speak for it."""
    best = max((n for n in (node, *others) if is_of(node.history, n)), key=lambda n: len(n.ancestors))
    return [best.history, *(a.history for a in best.ancestors if a.same_cluster)][-1]


def implied_cluster(given: list[str], nodes: Mapping[str, NodeStatus]) -> str | None:
    """The cluster that a list with no id means, if a node that has a history has answered.

    Raises `Invalid` if the nodes are of several. Also if the list has several addresses, since the cluster that is
    meant may be down at some of them while another answers at the rest.
    """
    addresses: dict[str, list[str]] = {}
    for address, node in nodes.items():
        # Read replicas outlive a restore. One that has stopped serving is no sign that its own cluster is still there.
        stopped_replica = node.role == NodeStatus.REPLICA and not node.ready
        if node.history and not (stopped_replica and any(descends(other, node.history) for other in nodes.values())):
            addresses.setdefault(cluster_of(node, nodes.values()), []).append(address)
    if len(addresses) > 1:
        lists = " and ".join(f"{cluster}@{describe(its)}" for cluster, its in addresses.items())
        message = f"lead to different clusters: {lists}. Give the one that you mean, written so"
        raise Invalid("MALFORMED", "addresses", message)
    answering = next(iter(addresses), None)
    if answering and len(given) > 1:
        advice = f"the one that answers at {describe(addresses[answering])}, give {answering}@{','.join(given)}"
        raise Invalid("MALFORMED", "addresses", f"are several, so they need their cluster's id. If you mean {advice}")
    return answering


def doubt_about(answering: str, nodes: Mapping[str, NodeStatus], silent: Collection[str]) -> str | None:
    """Why the cluster that answers at a name with no id is not used. Another may be paused at its `silent` hosts."""
    paused = [host for host in silent if host != address_of(host)]
    answered = max(1, sum(host != address_of(host) for host in nodes))
    absent = {m.id for node in nodes.values() for m in node.members if m.voter} - {node.node for node in nodes.values()}
    has_strangers = len(paused) > len(absent)
    if any(not ancestor.same_cluster for node in nodes.values() for ancestor in node.ancestors):
        doubtful = has_strangers or len(paused) >= answered
    else:
        beside_a_replica = any(node.role == NodeStatus.REPLICA for node in nodes.values())
        doubtful = has_strangers and len(paused) > answered and not beside_a_replica
    advice = f"so another cluster may be meant. If not, write {answering}@ before the name"
    return f"there is no answer from {describe(paused)}, {advice}" if doubtful else None


def may_be_away(addresses: list[str], strangers: Mapping[str, NodeStatus], silent: Collection[str] = ()) -> bool:
    """Whether a cluster may only be paused or restarting, although others answer at some of its addresses.

    It decides between a wait and an error, and never which cluster is used. The `silent` addresses and hosts let a
    request wait, as a paused node does.
    """
    taken = {*map(address_of, strangers), *(m.grpc_address for node in strangers.values() for m in node.members)}
    left = [address for address in addresses if address not in taken]
    return 2 * len(left) > len(addresses) or any(host in left or host not in addresses for host in silent)
