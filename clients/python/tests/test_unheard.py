"""Whether a list with no id may be taken for the cluster that answers at some of it. Each letter is an address."""

import pytest

from kestrel_client._proto.admin_pb2 import NodeStatus
from kestrel_client._unheard import Unheard


@pytest.mark.parametrize(
    ("given", "voters", "silent", "rehearsal", "taken"),
    [
        ("abc", "a", "", True, False),
        ("abc", "abx", "c", True, False),
        ("abc", "abx", "", True, False),
        ("abcd", "abc", "", True, True),
        ("abcr", "abc", "r", True, True),
        ("abcrs", "ars", "bc", True, False),
        ("abcd", "abc", "d", True, False),
        ("abc", "a", "bc", False, False),
        ("ars", "abc", "rs", False, True),
    ],
)
def test_the_cluster_that_answers(given: str, voters: str, silent: str, rehearsal: bool, taken: bool) -> None:
    status = NodeStatus(node="a", history="h")
    status.details.update({"tree": {"knownAddresses": ["r", "s"]}})
    for voter in voters:
        status.members.add(id=voter, grpc_address=voter, voter=True)
    if rehearsal:
        status.ancestors.add(same_cluster=False)

    assert (Unheard(list(given), {"a": status}, list(silent)).doubt_about("h") is None) == taken


@pytest.mark.parametrize(("given", "role"), [("ARS", NodeStatus.FOLLOWER), ("atu", NodeStatus.REPLICA)])
def test_hung_replicas_may_have_other_names_or_be_unknown_to_another(given: str, role: NodeStatus.Role) -> None:
    status = NodeStatus(node="a", history="h", role=role)
    status.details.update({"tree": {"knownAddresses": ["r", "s"]}})
    status.members.add(id="a", grpc_address="a", voter=role != NodeStatus.REPLICA)

    assert Unheard(list(given), {given[0]: status}, list(given[1:])).doubt_about("h") is None
