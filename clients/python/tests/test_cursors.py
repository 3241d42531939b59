"""What a number means after a fork. The test plays the nodes."""

import pickle
from typing import Any
from uuid import UUID, uuid4

import pytest
from test_histories import SALE, Played, is_stopped, node

import kestrel_client as k
from kestrel_client._cursors import Cursors
from kestrel_client._lineage import Lineage
from kestrel_client._proto import store_pb2 as pb
from kestrel_client._proto.admin_pb2 import Ancestor, NodeStatus
from kestrel_client._steps import Call, Step, Subscribe

NOW = 1_800_000_000_000
BASE, LATER_BASE = NOW * 1000, (NOW + 1) * 1000
FIRST, SECOND, THIRD = (str(UUID(int=millis << 80 | 7 << 76 | 2 << 62)) for millis in (NOW - 1, NOW, NOW + 1))
PREVIOUS_RELEASES = "3f1c2a9e-7b1d-8c44-9a55-0e6f7a8b9c0d"


def left(history: str, shared: int, fork: int | None = None, cause: str = "VOUCH", **more: Any) -> Ancestor:
    followers = "EVERYONE" if cause == "VOUCH" else "READERS"
    ancestor = Ancestor(history=history, shared_through=shared, cause=cause, followers=followers, **more)
    ancestor.same_cluster, ancestor.fork.position = True, shared if fork is None else fork
    return ancestor


class Recording(Played):
    def __init__(self, status: NodeStatus, **options: Any) -> None:
        super().__init__("a:1", {"a:1": status}, **options)
        self.sent: Any = None
        self.key = pb.KeyLookup()

    def _perform(self, step: Step) -> object:
        if isinstance(step, Call) and step.method.endswith("LookUp"):
            return self.key.SerializeToString()
        if isinstance(step, Subscribe) or (isinstance(step, Call) and "Store" in step.method):
            self.sent = step.request
        return super()._perform(step)

    def sell(self, after: int, **options: Any) -> int:
        self.append(SALE, condition=[k.Clause(k.Query(), after)], **options)
        return int(self.sent.condition[0].after)


def test_a_fork_below_an_earlier_one_keeps_none_of_its_cursors() -> None:
    cursors = Cursors(THIRD, [left(SECOND, 5, 12), left(FIRST, 5, 10, "RESTORE")])
    assert [cursors.find(each) for each in (5, 6, BASE, BASE + 1, LATER_BASE + 1)] == [5, None, None, None, 6]


def test_a_refusal_offers_only_what_helps() -> None:
    ancestors = [left(PREVIOUS_RELEASES, 20, cause="RESTORE"), left(FIRST, 10, cause="RESTORE")]
    with pytest.raises(k.Invalid, match=f"Name its history.*--forget-history {FIRST}"):
        Lineage(SECOND, ancestors, (), None).position_of("after", 15)


def test_forgetting_a_history_lets_positions_pass_until_the_next_fork() -> None:
    forgotten = left(FIRST, 10, cause="RESTORE", forgotten=True)
    later = Cursors(THIRD, [left(SECOND, 20, 22), forgotten])
    all_forgotten = Cursors(THIRD, [left(SECOND, 20, 22, forgotten=True), forgotten])
    assert Cursors(SECOND, [forgotten]).find(99) == 99
    assert [later.find(each) for each in (20, 21, BASE + 10, BASE + 11)] == [20, None, 20, None]
    assert [all_forgotten.find(BASE + 12), all_forgotten.find(BASE + 13)] == [22, None]


def test_of_earlier_releases_forks_only_the_previous_ones_losses_are_guarded() -> None:
    restored = left(FIRST, 10, cause="RESTORE")
    assert [Cursors(PREVIOUS_RELEASES, [restored]).find(each) for each in (10, 11)] == [10, None]
    assert Cursors(PREVIOUS_RELEASES, [left(FIRST, 10)]).find(11) == 11
    assert Cursors(str(uuid4()), [restored]).find(11) == 11


@pytest.mark.parametrize("given", [None, FIRST, SECOND])
def test_every_plain_number_is_a_cursor(given: str | None) -> None:
    client = Recording(node(SECOND, left(FIRST, 2)), history=given)
    assert client.read().cursor == client.last_seen_cursor == client.append(SALE).cursor == BASE + 3
    assert client.sell(BASE + 1) == 3
    client.read(after=2, before=BASE + 1, at_least=BASE + 4)
    assert (client.sent.selections[0].after, client.sent.selections[0].before, client.sent.at_least) == (2, 3, 6)
    assert next(client.deliveries(after=BASE + 2)).cursor == BASE + 3
    assert client.sent.after == 4

    is_stopped(lambda: client.sell(3))
    is_stopped(lambda: client.read(after=3))
    is_stopped(lambda: client.read(before=4))
    is_stopped(lambda: client.read(at_least=3))
    is_stopped(lambda: next(client.deliveries(after=3)))
    is_stopped(lambda: client.consumers.put("mail", k.Query(), after=3))
    is_stopped(lambda: client.consumers.parked("mail", after=3))
    is_stopped(lambda: client.consumers.replay("mail", 3))
    is_stopped(lambda: client.consumers.discard("mail", 3))
    assert client.sell(3, history=SECOND) == client.sell(BASE + 1, history=SECOND) == 3


def test_a_resend_is_answered_by_its_key_though_its_cursor_is_refused() -> None:
    client = Recording(node(SECOND, left(FIRST, 2)))
    client.key.committed.last = 4
    assert client.sell(3, key="used") == 0


def test_a_position_that_was_handed_out_keeps_its_history_in_any_client() -> None:
    head = pickle.loads(pickle.dumps(Recording(node(SECOND, left(FIRST, 2))).read().head))
    assert Recording(node(SECOND, left(FIRST, 2))).sell(head) == 5
    later = Recording(node(THIRD, left(SECOND, 4), left(FIRST, 2)))
    is_stopped(lambda: later.sell(head))
    is_stopped(lambda: later.sell(head, history=THIRD))
    assert [later.sell(head - distance) for distance in (1, 2, 3, 4)] == [4, 3, 2, 1]
    is_stopped(lambda: later.sell(int(head) - 1))
    is_stopped(lambda: Recording(node(THIRD, left(FIRST, 2))).sell(head - 1))


def test_a_cursor_may_reach_a_client_before_it_has_heard_of_the_vouch() -> None:
    head = Recording(node(SECOND, left(FIRST, 2))).read().head
    for after in (head, BASE + 3):
        client = Recording(node(FIRST))
        client.head = 2
        client.read()
        client.nodes["a:1"], client.head = node(SECOND, left(FIRST, 2)), 5
        assert client.sell(after) == 5


def test_a_cursor_of_the_last_unproved_commits_needs_a_term_or_a_client_that_saw_them() -> None:
    running = Recording(node(SECOND, left(FIRST, 2)))
    running.term = 7
    checkpoint = next(running.deliveries())
    vouched = node(THIRD, left(SECOND, 3, 5), left(FIRST, 2))
    vouched.ancestors[0].terms.add(term=7, position=5)
    running.nodes["a:1"] = vouched
    assert running.sell(checkpoint.cursor) == running.sell(checkpoint.through) == 5

    restarted = Recording(vouched)
    is_stopped(lambda: restarted.sell(checkpoint.cursor))
    is_stopped(lambda: next(restarted.deliveries(after=checkpoint.cursor, term=8)))
    assert next(restarted.deliveries(after=checkpoint.cursor, term=7)).cursor == LATER_BASE + 2
    assert restarted.sent.after == 5
