"""Sequences of answers that a real cluster gives too rarely. The logic does no I/O, so a test can play the nodes."""

import asyncio
import contextlib
import pickle
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock
from uuid import UUID, uuid4

import grpc
import pytest
from google.protobuf.message import Message

import kestrel_client as k
from kestrel_client import _subscription
from kestrel_client._proto import admin_pb2
from kestrel_client._proto import store_pb2 as pb
from kestrel_client._steps import Await, Budget, Call, Calls, Receive, Resolve, Setback, Sleep, Step, Subscribe

HISTORY = uuid4()
SALE = k.Event("SeatSold", "seat:A1")
SOLD = k.Fact.exists(k.Query.of("SeatSold", "seat:A1"))

LOST = Setback("the connection broke")
COMMITTED = pb.AppendResult(committed=pb.Committed(first=5, last=5))
CONFLICT = pb.AppendResult(conflict=pb.Conflict(broken_clause=pb.BrokenClause(position=4)))
REFUSED = pb.AppendResult(refused=pb.Refused(reason="no majority"))
UNKNOWN = pb.AppendResult(unknown=pb.Unknown(reason="the leader changed"))
FREE = pb.ReadResult(head=3, matches=[pb.Matches()])
TAKEN = pb.ReadResult(head=5, matches=[pb.Matches(events=[pb.StoredEvent(position=5)], truncated=True)])


class Scripted(k.Client):
    """Gives these answers in turn. After the last, the client is closed, which is like running out of time."""

    def __init__(self, *answers: Message | Exception, token: Callable[[], str] | None = None) -> None:
        super().__init__("n1:1", token=token, tls=grpc.ssl_channel_credentials())
        self.answers = list(answers)
        self.calls: list[Any] = []
        self.status = admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(HISTORY))

    def _perform(self, step: Step) -> object:
        if isinstance(step, Sleep):
            return None
        if isinstance(step, Resolve):
            return {address: [] for address in step.addresses}
        if isinstance(step, Receive):
            return self._answer()
        if isinstance(step, Subscribe):
            self.calls.append(step)
            return Mock()
        assert isinstance(step, Call)
        if step.method.endswith("Status"):
            return self.status.SerializeToString()
        assert ("kestrel-history", str(HISTORY)) in step.metadata
        self.calls.append(pickle.loads(pickle.dumps(step.request)))
        return self._answer()

    def _answer(self) -> bytes:
        answer = self.answers.pop(0)
        self._cluster.closed = not self.answers
        if "OTHER_HISTORY" in repr(answer):
            self.status.history = str(uuid4())
        if isinstance(answer, Exception):
            raise answer
        return answer.SerializeToString()


def invalid(kind: str) -> pb.AppendResult:
    return pb.AppendResult(invalid=pb.Invalid(kind=kind))


def sell(facts: k.Facts) -> k.Event:
    if facts[SOLD]:
        raise k.Rejected("taken")
    return SALE


def test_every_attempt_is_the_same_request_with_a_key() -> None:
    client = Scripted(LOST, UNKNOWN, REFUSED, COMMITTED)
    assert client.append(SALE) == k.Committed(5, 5)
    assert client.calls == [client.calls[0]] * 4
    assert UUID(client.calls[0].key).version == 7
    assert not client.calls[0].never_sent


def test_only_refusals_are_refused() -> None:
    with pytest.raises(k.Refused):
        Scripted(REFUSED, REFUSED).append(SALE)


@pytest.mark.parametrize("doubt", [LOST, UNKNOWN, pb.AppendResult()])
@pytest.mark.parametrize(
    "later", [REFUSED, invalid("OTHER_HISTORY"), invalid("UNAUTHENTICATED"), invalid("MALFORMED"), OSError()]
)
def test_no_later_failure_undoes_a_doubt(doubt: Message | Exception, later: Message | Exception) -> None:
    with pytest.raises(k.Unknown) as raised:
        Scripted(doubt, later).append(SALE, key="order")
    assert raised.value.key == "order"


def test_a_token_that_fails_does_not_hide_a_doubt() -> None:
    tokens = ["for the status", "for the append"]
    with pytest.raises(k.Unknown):
        Scripted(LOST, COMMITTED, token=tokens.pop).append(SALE)


def test_an_empty_key_is_not_sent() -> None:
    with pytest.raises(k.Invalid):
        Scripted(COMMITTED).append(SALE, key="")
    with pytest.raises(k.Invalid):
        Scripted(FREE, COMMITTED).decide([SOLD], sell, key="")


def test_each_round_of_a_decision_has_its_condition_and_its_limits() -> None:
    client = Scripted(FREE, CONFLICT, pb.ReadResult(head=4, matches=[pb.Matches()]), COMMITTED)
    client.decide(iter([SOLD]), sell, limits=iter([k.Limit(k.Query.of("SeatSold"), at_most=6)]))
    reads, appends = client.calls[0::2], client.calls[1::2]
    assert not any(read.HasField("at_least") for read in reads)
    assert [(append.condition[0].after, len(append.limits)) for append in appends] == [(3, 1), (4, 1)]


def test_a_no_is_unknown_until_its_key_is_closed() -> None:
    with pytest.raises(k.Unknown):
        Scripted(TAKEN, LOST).decide([SOLD], sell, key="order")
    with pytest.raises(k.Refused):
        Scripted(TAKEN, REFUSED).decide([SOLD], sell, key="order")


def test_a_committed_key_is_no_success_until_its_events_are_compared() -> None:
    with pytest.raises(k.Unknown):
        Scripted(TAKEN, COMMITTED, LOST).decide([SOLD], sell, key="order")


def test_a_fact_that_was_cut_short_is_read_to_its_end_as_of_the_same_head() -> None:
    client = Scripted(pb.ReadResult(head=5, matches=[pb.Matches(truncated=True)]), TAKEN)
    with pytest.raises(k.Rejected):
        client.decide([SOLD], sell)
    assert (client.calls[1].at_least, client.calls[1].selections[0].before) == (5, 6)


def test_a_backwards_read_carries_on_with_what_is_left_of_its_limit() -> None:
    def page(*positions: int) -> pb.ReadResult:
        events = [pb.StoredEvent(position=position) for position in positions]
        return pb.ReadResult(head=9, matches=[pb.Matches(events=events, truncated=True)])

    client = Scripted(page(9, 7), page(4))
    result = client.read(backwards=True, limit=3)
    assert ([stored.position for stored in result.events], result.truncated) == ([9, 7, 4], True)
    assert (client.calls[1].selections[0].before, client.calls[1].selections[0].limit) == (7, 1)


def test_a_subscription_carries_on_with_a_new_token_but_not_without_one() -> None:
    revoked = k.Invalid("UNAUTHENTICATED", "authorization", "revoked")
    token = "old"
    client = Scripted(pb.Delivery(through=7), revoked, pb.Delivery(through=8), revoked, LOST, token=lambda: token)
    deliveries = client.deliveries()
    assert next(deliveries).through == 7
    token = "new"
    assert next(deliveries).through == 8
    assert (client.calls[1].request.after, dict(client.calls[1].metadata)["authorization"]) == (7, "Bearer new")
    with pytest.raises(k.Invalid):
        next(deliveries)


def test_an_idle_subscription_ends_once_a_fresh_read_finds_another_history(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_subscription, "_ASK_FOR_HEAD_SECONDS", -1)
    restored = k.Invalid("OTHER_HISTORY", "history", "the cluster was restored")
    deliveries = Scripted(pb.Delivery(through=7), pb.Delivery(through=7), restored, LOST).deliveries()
    assert next(deliveries).through == 7
    with pytest.raises(k.Invalid, match="restored"):
        next(deliveries)


class Leaderless(k.Client):
    """Voters n1 to n3 have no leader until the `foreign` addresses have been asked a few times."""

    def __init__(self, seeds: list[str], foreign: list[str]) -> None:
        super().__init__(*seeds, history=HISTORY)
        self.foreign = foreign
        self.denials = 0

    def _perform(self, step: Step) -> object:
        led = self.denials >= 5
        if isinstance(step, Sleep):
            return None
        if isinstance(step, Resolve):
            return {address: [] for address in step.addresses}
        if isinstance(step, Subscribe):
            return Mock()
        assert not isinstance(step, Calls | Await)
        if isinstance(step, Receive):
            answer: Message = pb.Delivery(through=7)
        elif step.address in self.foreign:
            self.denials += 1
            return admin_pb2.NodeStatus(node="x", leader="x", ready=True, history=str(uuid4())).SerializeToString()
        elif step.method.endswith("Status"):
            voters = [admin_pb2.Member(id=f"n{n}", grpc_address=f"n{n}:1", voter=True) for n in (1, 2, 3)]
            status = admin_pb2.NodeStatus(node=step.address[:2], ready=True, history=str(HISTORY), members=voters)
            return status.SerializeToString()
        else:
            answer = COMMITTED if step.method.endswith("Append") else FREE
        if not led:
            raise Setback("no leader", refused=True)
        return answer.SerializeToString()


@pytest.mark.parametrize("foreign", ["stray:1", "n3:1"])
def test_an_address_of_another_cluster_is_not_believed_while_its_own_has_no_leader(foreign: str) -> None:
    seeds = ["n1:1", "n2:1", foreign]
    assert Leaderless(seeds, [foreign]).append(SALE) == k.Committed(5, 5)
    assert Leaderless(seeds, [foreign]).read(k.Query.of("SeatSold")).head == 3
    assert next(Leaderless(seeds, [foreign]).deliveries()).through == 7


def test_one_voter_that_a_restore_has_left_behind_does_not_hide_it() -> None:
    with pytest.raises(k.Invalid, match="has history"):
        Leaderless(["n1:1", "n2:1", "n3:1"], ["n2:1", "n3:1"]).append(SALE)


@pytest.mark.parametrize(("lost", "pause"), [(1, 0), (2, 10)])
def test_short_calls_notice_a_restore_beside_a_machine_that_is_lost(
    monkeypatch: pytest.MonkeyPatch, lost: int, pause: float
) -> None:
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)

    class Restored(k.Client):
        def _perform(self, step: Step) -> object:
            nonlocal now
            if isinstance(step, Sleep):
                now += step.seconds
                return None
            if isinstance(step, Resolve):
                return {address: [] for address in step.addresses}
            if isinstance(step, Calls):
                assert all(call.address.startswith("lost:") for call in step.calls)
                now += max(call.timeout for call in step.calls)
                return [Setback("no answer")] * len(step.calls)
            assert isinstance(step, Call)
            if step.address.startswith("lost:"):
                now += step.timeout
                raise Setback("no answer")
            return admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4())).SerializeToString()

    client = Restored("n1:1", *(f"lost:{port + 1}" for port in range(lost)), history=HISTORY, timeout=0.25)
    with pytest.raises(k.Invalid, match="has history"):
        for _ in range(20):
            now += pause
            with contextlib.suppress(k.Refused):
                client.append(SALE)


def test_a_voter_that_was_silent_is_heard_beside_one_that_still_is() -> None:
    class Returned(Leaderless):
        def _perform(self, step: Step) -> object:
            if isinstance(step, Call) and step.address == "n2:1":
                raise Setback("no answer")
            return k.Client._perform(self, step) if isinstance(step, Calls) else super()._perform(step)

    client = Returned(["n1:1", "n2:1", "stray:1"], ["stray:1"])
    client._cluster._waited_for = {"n1:1": 0.5, "n2:1": 0.5}
    assert client._run(client._cluster._may_be_stray("stray:1", Budget(10.0)))


def test_calls_that_are_made_at_once_each_have_their_own_outcome() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        step = Calls((Call(address, "/kestrel.v1.Admin/Status", admin_pb2.StatusRequest(), (), 0.05),) * 2)

        async def awaited() -> object:
            async with k.AsyncClient(address) as client:
                return await client._perform(step)

        with k.Client(address) as client:
            both: Any = client._perform(step), asyncio.run(awaited())
    assert [type(outcome) for outcomes in both for outcome in outcomes] == [Setback] * 4


def test_calls_are_made_at_once_also_after_the_main_thread_has_returned() -> None:
    program = """
import atexit, socket, threading
import kestrel_client as k
from kestrel_client._proto import admin_pb2
from kestrel_client._steps import Call, Calls

silent = socket.create_server(("127.0.0.1", 0))
address = f"127.0.0.1:{silent.getsockname()[1]}"
step = Calls((Call(address, "/kestrel.v1.Admin/Status", admin_pb2.StatusRequest(), (), 0.05),) * 2)

def call():
    with k.Client(address) as client:
        print(*(type(outcome).__name__ for outcome in client._perform(step)))

atexit.register(call)
threading.Thread(target=lambda: (threading.main_thread().join(), call())).start()
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=120, check=False)
    assert done.stdout.split() == ["Setback"] * 4, done.stderr


def test_calls_are_made_in_turn_if_no_thread_can_start(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start new thread")))
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        step = Calls((Call(address, "/kestrel.v1.Admin/Status", admin_pb2.StatusRequest(), (), 0.05),) * 2)
        with k.Client(address) as client:
            outcomes: Any = client._perform(step)
    assert [type(outcome) for outcome in outcomes] == [Setback] * 2


def test_a_subscription_cannot_begin_beyond_the_head() -> None:
    with pytest.raises(k.Invalid) as raised:
        next(Scripted(LOST, pb.ReadResult(head=9), pb.Delivery(through=10)).deliveries(after=10))
    assert raised.value.kind == "BEYOND_HEAD"
    assert next(Scripted(pb.ReadResult(head=9), pb.Delivery(through=10)).deliveries(after=9)).through == 10


def test_a_subscription_that_no_node_serves_says_so_once(
    caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_subscription, "_WARN_AFTER_SECONDS", 0)
    assert next(Scripted(LOST, LOST, pb.Delivery(through=7)).deliveries()).through == 7
    assert caplog.text.count("the connection broke") == 1


def test_a_decision_whose_event_has_its_id_as_text_knows_its_own_sale() -> None:
    event_id = str(uuid4())
    own = pb.StoredEvent(position=5, event=pb.Event(type="SeatSold", id=event_id))
    lookup = pb.KeyLookup(head=5, committed=COMMITTED.committed)
    client = Scripted(invalid("KEY_REUSED"), lookup, pb.ReadResult(head=5, matches=[pb.Matches(events=[own])]))
    assert client.decide([], lambda _: k.Event("SeatSold", id=event_id), key="order").duplicate


def test_a_look_up_tells_a_closed_key_from_an_open_one() -> None:
    closed = pb.KeyLookup(head=5, declined=pb.Declined(rule="six-a-fan", position=4))
    client = Scripted(pb.KeyLookup(head=5), closed)
    assert client.look_up("open") is None
    with pytest.raises(k.Declined) as declined:
        client.look_up("closed")
    assert declined.value.rule == "six-a-fan"


def test_a_decision_that_fails_under_a_closed_key_raises_its_own_fault() -> None:
    def fail(_: object) -> k.Event:
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        Scripted(pb.KeyLookup(head=5, declined=pb.Declined(abandoned=True))).decide([], fail, key="order")


def test_a_token_without_tls_and_tags_in_a_mapping_are_refused() -> None:
    with pytest.raises(ValueError, match="in the clear"):
        k.Client("n1:1", token="secret")
    with pytest.raises(TypeError):
        k.Event("SeatSold", {"seat": "A1"})
