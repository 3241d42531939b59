"""Which voter gets a client's calls and its subscriptions. The test plays the nodes, and the clock."""

import time
from collections import Counter
from unittest.mock import Mock
from uuid import uuid4

import pytest

import kestrel_client as k
from kestrel_client._proto import store_pb2 as pb
from kestrel_client._proto.admin_pb2 import Member, NodeStatus
from kestrel_client._steps import Call, Receive, Resolve, Setback, Sleep, Step, Subscribe

HISTORY = str(uuid4())


class Played(k.Client):
    now = 1.0

    def __init__(self, voters: int = 3, zone: str | None = None) -> None:
        super().__init__("n0:1", zone=zone)
        self.voters = [f"n{n}:1" for n in range(voters)]
        self.leader = "n0:1"
        self.term = 1
        self.frozen: set[str] = set()
        self.stuck: set[str] = set()
        self.slow: list[str] = []
        self.refusals = 0
        self.used = ""

    def home(self) -> str:
        self.append(k.Event("SeatSold"))
        return self.used

    def elect(self, leader: str) -> None:
        self.leader = leader
        self.term += 1

    def _perform(self, step: Step) -> object:
        if isinstance(step, Sleep):
            return None
        if isinstance(step, Resolve):
            return {address: [] for address in step.addresses}
        if isinstance(step, Subscribe):
            self.used = step.address
            return Mock(through=step.request.after)
        if isinstance(step, Receive):
            step.stream.through += 1
            return pb.Delivery(through=step.stream.through).SerializeToString()
        assert isinstance(step, Call)
        if step.address in self.frozen or (step.address in self.stuck and not step.method.endswith("Status")):
            Played.now += step.timeout
            raise Setback("no answer")
        if step.method.endswith("Status"):
            zones = zip(self.voters, "abbcc", strict=False)
            members = [Member(id=voter, grpc_address=voter, voter=True, zone=zone) for voter, zone in zones]
            status = NodeStatus(
                node=step.address, leader=self.leader, term=self.term, ready=True, history=HISTORY, members=members
            )
            status.details.update({"slowVoters": [{"id": voter, "part": "disk"} for voter in self.slow]})
            return status.SerializeToString()
        if self.refusals:
            self.refusals -= 1
            raise Setback("no leader", refused=True)
        self.used = step.address
        return pb.AppendResult(committed=pb.Committed(first=1, last=1)).SerializeToString()


@pytest.fixture(autouse=True)
def clock(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "monotonic", lambda: Played.now)


@pytest.mark.parametrize(("voters", "homes"), [(3, [1, 2]), (5, [1, 2, 3, 4])])
def test_clients_spread_evenly_and_spare_the_leader(voters: int, homes: list[int]) -> None:
    clients = Counter(Played(voters).home() for _ in range(500 * len(homes)))
    assert clients.keys() == {f"n{n}:1" for n in homes}
    assert min(clients.values()) > 350


def test_the_leader_of_three_shares_the_clients_of_a_lost_follower() -> None:
    homes = set()
    for _ in range(200):
        client = Played()
        client.frozen = {client.home()}
        homes.add(client.home() == client.leader)
    assert homes == {True, False}


def test_a_client_keeps_its_home_through_an_election_but_passes_over_the_old_leader_for_a_while() -> None:
    client = Played(2)
    home = client.home()
    for leader in client.voters * 2:
        deposed = client.leader
        client.elect(leader)
        client.refusals = 1
        assert (client.home() == home) == (home != deposed)
        Played.now += 6
        assert client.home() == home


def test_a_client_keeps_its_first_choice_while_the_other_two_take_turns_to_lead() -> None:
    client = Played()
    (passed_over,) = set(client.voters) - {client.home(), client.leader}
    client.elect(passed_over)
    Played.now += 6
    home = client.home()
    (other,) = set(client.voters) - {home, passed_over}
    for leader in [other, passed_over] * 2:
        client.elect(leader)
        client.refusals = 1
        assert client.home() == home
        Played.now += 6
        assert client.home() == home


def test_a_client_leaves_a_home_that_has_become_the_leader() -> None:
    client = Played()
    client.elect(client.home())
    Played.now += 6
    assert client.home() != client.leader


def test_a_frozen_home_is_left_in_a_second_costs_little_afterwards_and_is_returned_to() -> None:
    client = Played()
    home = client.home()
    client.frozen = {home}
    began = Played.now
    assert client.home() != home
    assert Played.now - began <= 1
    for _ in range(60):
        Played.now += 1
        client.home()
    assert Played.now - began <= 61.5

    client.frozen = set()
    Played.now += 31
    assert client.home() == home


@pytest.mark.parametrize("voters", [3, 5])
def test_a_frozen_leader_costs_a_client_at_a_follower_under_two_seconds(voters: int) -> None:
    class Electing(Played):
        def _perform(self, step: Step) -> object:
            try:
                return super()._perform(step)
            finally:
                if self.stuck:
                    self.stuck = set()
                    self.elect("n1:1")

    for _ in range(200):
        client = Electing(voters)
        client.stuck = {client.home()}
        client.frozen = {client.leader}
        began = Played.now
        client.home()
        assert Played.now - began <= 1.25


def test_a_home_that_says_it_is_well_but_answers_no_call_is_seldom_tried() -> None:
    client = Played()
    home = client.home()
    client.stuck = {home}
    began = Played.now
    for _ in range(55):
        client.home()
        Played.now += 1
    assert Played.now - began <= 57

    client.stuck = set()
    Played.now += 31
    assert client.home() == home


def test_a_subscription_leaves_each_new_leader_without_a_gap_unless_a_follower_is_missing() -> None:
    client = Played()
    deliveries = client.deliveries()
    for position in range(1, 10):
        assert next(deliveries).through == position
        assert client.used != client.leader
        client.elect(client.used)
        Played.now += 6
    client.frozen = {next(voter for voter in client.voters if voter != client.leader)}
    assert next(deliveries).through == 10
    assert client.used == client.leader


@pytest.mark.parametrize(
    ("voters", "zone", "homes"), [(3, "a", [0]), (5, "a", [1, 2, 3, 4]), (5, "b", [1, 2]), (3, "elsewhere", [1, 2])]
)
def test_clients_keep_to_their_zone_if_it_has_a_voter_for_them(voters: int, zone: str, homes: list[int]) -> None:
    assert {Played(voters, zone).home() for _ in range(200)} == {f"n{n}:1" for n in homes}


def test_a_client_leaves_a_zone_whose_voters_are_lost_and_returns() -> None:
    client = Played(5, "b")
    home = client.home()
    client.frozen = {"n1:1", "n2:1"}
    assert client.home() in {"n3:1", "n4:1"}
    client.frozen = set()
    Played.now += 31
    assert client.home() == home


def test_a_zone_that_no_node_could_name_is_refused() -> None:
    with pytest.raises(ValueError, match="a zone's name"):
        Played(zone="eu-west-1a\n")


@pytest.mark.parametrize(("voters", "zone"), [(3, None), (3, "a"), (3, "b"), (5, None), (5, "c")])
def test_a_client_leaves_a_home_that_is_named_as_slow_until_it_no_longer_is(voters: int, zone: str | None) -> None:
    client = Played(voters, zone)
    home = client.home()
    client.slow = [home]
    for _ in range(20):
        Played.now += 1.6
        assert client.home() != home
    client.slow = []
    Played.now += 1.6
    assert client.home() == home
