"""The addresses of a list that gave no answer, and that the cluster that did has never known.

The cluster that is meant may be paused or restarting there, while another runs at one of the others.
"""

from collections.abc import Collection, Mapping

from google.protobuf.json_format import MessageToDict

from ._hosts import address_of
from ._proto.admin_pb2 import NodeStatus


class Unheard:
    """`answers` are of one cluster. The `silent` let a request wait, and did not turn the connection away."""

    def __init__(self, given: Collection[str], answers: Mapping[str, NodeStatus], silent: Collection[str] = ()) -> None:
        nodes = [node for node in answers.values() if node.history]
        members = [member for node in nodes for member in node.members]
        listed = {member.grpc_address for member in members}
        self.addresses: list[str] = []
        held: list[str] = []
        for address in given:
            if address in listed:
                held.append(address)
            elif hosts := _hosts_of(address, answers):
                held += hosts
                # A host that turns the connection away does not count: localhost often lists one.
                self.addresses += _hosts_of(address, silent)
            else:
                (held if address in answers else self.addresses).append(address)
        known_once = {address for node in nodes for address in _known_to(node)}
        self.addresses = [address for address in self.addresses if address not in known_once]
        self._held = len(held)
        self._voters = len({member.id for member in members if member.voter})
        self._silent = sum(address in silent for address in self.addresses)
        self.beside_a_rehearsal = any(not ancestor.same_cluster for node in nodes for ancestor in node.ancestors)
        # Its nodes may be in the list under names that it does not know.
        known = listed - {""} if listed.issuperset(held) else given
        placed = {member.id for member in members if member.grpc_address in known} | {node.node for node in nodes}
        self._unplaced = len({member.id for member in members if member.voter} - placed)
        if not listed.issuperset(held):
            self._unplaced += len(known_once - set(given) - {member.grpc_address for member in members if member.voter})
        # A list that has one read replica is likely to have more.
        self._beside_a_replica = any(node.role == NodeStatus.REPLICA for node in nodes)

    def doubt_about(self, answering: str) -> str | None:
        """For a list with no id: why the cluster that answered cannot be taken for the one that is meant."""
        # A paused node is silent, while a stale address usually refuses.
        silent_strangers = 0 if len(self.addresses) <= self._unplaced else self._silent
        if self.beside_a_rehearsal:
            # A list that was written for a rehearsal would have all of its voters before it had any stranger.
            is_anothers_list = len(self.addresses) > self._unplaced and self._held < self._voters
            doubtful = silent_strangers > 0 or is_anothers_list or len(self.addresses) >= self._held
        else:
            doubtful = not self._beside_a_replica and silent_strangers > self._held
        if not self.addresses or not doubtful:
            return None
        return (
            f"there is no answer from {', '.join(self.addresses)}, where the cluster {answering} has no member, so"
            f" another may be meant. If not, write {answering}@ before the addresses"
        )

    def may_hide_the_named_cluster(self) -> bool:
        """For a list with an id, at which only another cluster answered: whether its own is worth waiting for."""
        return self._silent > 0 or len(self.addresses) > self._held


def _known_to(node: NodeStatus) -> list[str]:
    """Those of its present and former members, read replicas among them."""
    return list(MessageToDict(node.details).get("tree", {}).get("knownAddresses", []))


def _hosts_of(address: str, hosts: Collection[str]) -> list[str]:
    return [host for host in hosts if host != address and address_of(host) == address]
