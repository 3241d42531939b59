"""Which cluster a new client goes to, and who carries on in a new history. The test plays the nodes."""

import time
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock
from uuid import uuid4

import pytest

import kestrel_client as k
from kestrel_client._proto import store_pb2 as pb
from kestrel_client._proto.admin_pb2 import Ancestor, NodeStatus
from kestrel_client._steps import Call, Calls, Receive, Resolve, Setback, Sleep, Step, Subscribe

OLD, NEW, OTHER = (str(uuid4()) for _ in range(3))
SALE = k.Event("SeatSold")


def node(history: str, *ancestors: Ancestor, **more: Any) -> NodeStatus:
    return NodeStatus(**{"node": "n", "leader": "n", "ready": True, **more}, history=history, ancestors=ancestors)


def forked(shared: int, followers: str) -> NodeStatus:
    same = followers != "NOBODY"
    return node(NEW, Ancestor(history=OLD, shared_through=shared, followers=followers, same_cluster=same))


class Played(k.Client):
    """Every node's log ends at `head`. An address that is not in `nodes` refuses connections."""

    def __init__(self, addresses: str, nodes: dict[str, NodeStatus], **options: Any) -> None:
        super().__init__(addresses, **options)
        self.nodes = nodes
        self.head = 5
        self.term = 0
        self.served: list[str] = []
        self.before_a_reply: Callable[[], object] = lambda: None

    def _perform(self, step: Step) -> object:
        if isinstance(step, Sleep):
            return None
        if isinstance(step, Resolve):
            return {address: [] for address in step.addresses}
        if isinstance(step, Calls):
            return k.Client._perform(self, step)
        if isinstance(step, Receive):
            self._check(step.stream.opened)
            return pb.Delivery(through=self.head, applied_term=self.term).SerializeToString()
        if isinstance(step, Subscribe):
            return Mock(opened=step)
        assert isinstance(step, Call)
        if step.address not in self.nodes:
            raise Setback("connection refused")
        if step.method.endswith("Status"):
            return self.nodes[step.address].SerializeToString()
        self._check(step)
        self.served.append(step.address)
        read = pb.ReadResult(head=self.head, matches=[pb.Matches()])
        appended = pb.AppendResult(committed=pb.Committed(first=self.head, last=self.head))
        self.before_a_reply()
        return (read if step.method.endswith("Read") else appended).SerializeToString()

    def _check(self, step: Call | Subscribe) -> None:
        if dict(step.metadata)["kestrel-history"] != self.nodes[step.address].history:
            raise k.Invalid("OTHER_HISTORY", "history", "is another")


def is_stopped(call: Callable[[], object]) -> None:
    with pytest.raises(k.Invalid) as raised:
        call()
    assert raised.value.kind == "OTHER_HISTORY"


@pytest.mark.parametrize("ready", [True, False])
def test_nodes_of_two_clusters_in_one_list_are_an_error(ready: bool) -> None:
    client = Played("a:1,b:1", {"a:1": node(OTHER), "b:1": node(OLD, ready=ready)})
    with pytest.raises(k.Invalid, match=f"{OTHER}@a:1 and {OLD}@b:1"):
        client.append(SALE)
    assert client.served == []


def test_two_clusters_in_one_list_are_noticed_though_both_answer_slowly(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 1.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    delays = {"a:1": 0.7, "b:1": 1.05}

    class Slow(Played):
        def _perform(self, step: Step) -> object:
            nonlocal now
            if not isinstance(step, Calls):
                return super()._perform(step)
            answered = [call for call in step.calls if delays[call.address] < call.timeout]
            step.replied_at.extend(now + delays[call.address] for call in answered)
            now += max(min(delays[call.address], call.timeout) for call in step.calls)
            return [self._perform(call) if call in answered else Setback("no answer") for call in step.calls]

    with pytest.raises(k.Invalid, match="different clusters"):
        Slow("a:1,b:1", {"a:1": node(OTHER), "b:1": node(OLD)}, timeout=60).append(SALE)


def test_a_replica_that_a_restore_has_left_behind_is_no_second_cluster() -> None:
    client = Played("a:1,b:1", {"a:1": node(OLD, ready=False, role="REPLICA"), "b:1": forked(5, "NOBODY")})
    with pytest.raises(k.Invalid, match=f"answers at b:1, give {NEW}@a:1,b:1$"):
        client.append(SALE)


def test_several_addresses_need_the_id_though_only_one_answers() -> None:
    client = Played("a:1,b:1,c:1", {"a:1": node(OTHER)})
    with pytest.raises(k.Invalid, match=f"answers at a:1, give {OTHER}@a:1,b:1,c:1$"):
        client.append(SALE)
    assert client.served == []


def test_among_unproven_events_a_client_carries_on_and_a_reader_does_not() -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    client.append(SALE)
    client.nodes["a:1"] = forked(4, "EVERYONE")
    client.nodes["a:1"].ancestors[0].fork.position = 5
    client.append(SALE)
    is_stopped(lambda: next(iter(client.subscribe(after=5, history=OLD))))


def test_unless_it_has_stored_the_term_that_proves_them() -> None:
    client = Played("a:1", {"a:1": forked(4, "EVERYONE")})
    client.nodes["a:1"].ancestors[0].terms.add(term=7, position=5)
    assert next(client.deliveries(after=5, history=OLD, term=7)).through == 5
    is_stopped(lambda: next(client.deliveries(after=5, history=OLD, term=8)))


def test_a_subscription_with_no_event_to_compare_keeps_the_term_of_its_progress() -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    client.term = 7
    deliveries = client.deliveries(after=4)
    assert next(deliveries).through == 5
    client.nodes["a:1"] = forked(3, "EVERYONE")
    client.nodes["a:1"].ancestors[0].terms.add(term=7, position=5)
    client.head = 6
    assert next(deliveries).through == 6


def test_a_name_outlasts_a_vouch_but_does_not_pass_to_a_rehearsal() -> None:
    client = Played(f"{OLD}@a:1,b:1", {"a:1": node(OTHER), "b:1": forked(5, "EVERYONE")})
    client.append(SALE)
    assert client.served == ["b:1"]
    is_stopped(lambda: Played(f"{OLD}@a:1,b:1", {"b:1": forked(5, "NOBODY")}).append(SALE))


@pytest.mark.parametrize("addresses", ["prod@a:1", "@a:1", f"{OLD}@", "a:1,", f"{OLD}@a:1,{NEW}@b:1"])
def test_a_list_that_cannot_be_meant_is_refused_at_once(addresses: str) -> None:
    with pytest.raises(ValueError, match=r"address|@"):
        k.Client(addresses)


def test_short_calls_get_past_a_silent_address() -> None:
    class BesideALostMachine(Played):
        def _perform(self, step: Step) -> object:
            if isinstance(step, Call) and step.address == "lost:1":
                time.sleep(step.timeout)
            return super()._perform(step)

    client = BesideALostMachine(f"{OLD}@a:1,lost:1", {"a:1": node(OLD)}, timeout=0.2)
    deadline = time.monotonic() + 60
    while not client.served and time.monotonic() < deadline:
        try:
            client.append(SALE)
        except k.Refused:
            continue
    assert client.served == ["a:1"]


@pytest.mark.parametrize(
    ("shared", "followers", "calls_go_on", "subscriptions_go_on"),
    [
        (5, "EVERYONE", True, True),
        (4, "EVERYONE", False, False),
        (5, "READERS", False, True),
        (5, "NOBODY", False, False),
    ],
)
def test_who_carries_on(shared: int, followers: str, calls_go_on: bool, subscriptions_go_on: bool) -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    deliveries = client.deliveries()
    assert next(deliveries).through == 5
    client.nodes["a:1"], client.head = forked(shared, followers), 6

    if calls_go_on:
        assert client.append(SALE).last == 6
    else:
        is_stopped(lambda: client.append(SALE))
        is_stopped(client.read)
    if subscriptions_go_on:
        assert next(deliveries).through == 6
    else:
        is_stopped(lambda: next(deliveries))
    assert str(client.history) == (NEW if subscriptions_go_on else OLD)


def test_a_late_answer_of_the_old_history_is_dropped() -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    client.read()
    client.head = 9

    def vouch() -> None:
        client.nodes["a:1"], client.head = forked(5, "EVERYONE"), 6
        client._cluster.pin.follow(client.nodes["a:1"])

    client.before_a_reply = vouch
    assert (client.read().head, client.last_seen) == (6, 6)


def test_stored_positions_are_judged_in_the_history_that_the_client_was_given() -> None:
    client = Played("a:1", {"a:1": forked(2, "EVERYONE")}, history=OLD)
    is_stopped(lambda: client.read(after=3))
    is_stopped(lambda: client.append(SALE, condition=[k.Clause(k.Query(), after=3)]))
    head = client.read().head
    is_stopped(lambda: next(client.deliveries(after=3)))
    for after, history in [(2, None), (head, NEW), (3, NEW)]:
        assert next(client.deliveries(after=after, history=history)).through == head
    stored = int(head)
    is_stopped(lambda: next(client.deliveries(after=stored)))
    is_stopped(lambda: client.append(SALE, condition=[k.Clause(k.Query(), after=stored)]))
    is_stopped(lambda: client.read(after=stored, at_least=head))


def test_a_client_that_was_given_an_earlier_history_takes_back_its_own_positions() -> None:
    client = Played("a:1", {"a:1": forked(2, "EVERYONE")}, history=OLD)
    head = client.read().head
    assert next(client.deliveries(after=head)).through == head
    last = client.append(SALE, condition=[k.Clause(k.Query(), after=head)]).last
    assert client.read(after=head, at_least=last).head == last


def test_a_client_that_was_idle_until_after_a_vouch_takes_positions_of_the_new_history() -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    client._cluster.pin.follow(client.nodes["a:1"])
    client.nodes["a:1"] = forked(2, "EVERYONE")
    assert client.append(SALE, condition=[k.Clause(k.Query(), after=3)]).last == 5
    assert next(client.deliveries(after=3)).through == 5


def test_an_append_that_names_its_history_is_judged_in_the_one_that_its_client_moves_to() -> None:
    client = Played("a:1", {"a:1": node(OLD)})
    client._cluster.pin.follow(client.nodes["a:1"])
    client.nodes["a:1"] = forked(2, "EVERYONE")
    with pytest.raises(k.Invalid, match="3 is a position of the history"):
        client.append(SALE, condition=[k.Clause(k.Query(), after=3)], history=OLD)
    assert client.append(SALE, condition=[k.Clause(k.Query(), after=2)], history=OLD).last == 5
