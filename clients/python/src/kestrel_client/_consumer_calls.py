"""The calls about consumers. Each is safe to repeat, so it is tried until it has an answer or its time runs out."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

from google.protobuf import message as protobuf

from . import _calls, _wire
from ._cluster import Cluster
from ._cursors import Cursors, cursor_of
from ._errors import Refused
from ._lineage import Lineage
from ._model import Query, Receipt, StoredEvent, new_key
from ._proto import consumers_pb2 as pb
from ._steps import Budget, Steps

AnswerT = TypeVar("AnswerT", bound=protobuf.Message)


@dataclass(frozen=True)
class Message:
    """One append's events that match a consumer's query. `attempt` counts from 1."""

    receipt: Receipt
    attempt: int
    events: list[StoredEvent]

    @property
    def position(self) -> int:
        """Of its first event. After a restore another event may have it, so it is no idempotency key."""
        return self.events[0].position

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)


@dataclass(frozen=True)
class Received:
    """One answer to a worker."""

    messages: list[Message]
    order_by: str
    ack_within: float


@dataclass(frozen=True)
class ConsumerStatus:
    """Every message through `position` is settled. `lag_events` are left, and the oldest is `lag_seconds` old.

    While the node is still `counting` a costly query's events, those two are only upper bounds.
    """

    name: str
    position: int
    lag_events: int
    lag_seconds: float
    parked: int
    counting: bool = False

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)


@dataclass(frozen=True)
class ParkedMessage:
    """A message that has used up its attempts. `position` and `last` are those of its first and last events."""

    position: int
    last: int
    attempts: int
    error: str

    @property
    def cursor(self) -> int:
        """Of `position`. Store this number, since no restore or vouch gives it to another event."""
        return cursor_of(self.position)


class ConsumerCalls:
    """What the blocking and the asyncio client share. Times are in seconds."""

    def __init__(self, cluster: Cluster, timeout: float, worker: str = "") -> None:
        self._cluster = cluster
        self._worker = worker
        self._timeout = timeout

    @property
    def closed(self) -> bool:
        return self._cluster.closed

    def put(
        self, name: str, query: Query, after: int, order_by: str, max_attempts: int, ack_within: float, strict: bool
    ) -> Steps[None]:
        request = pb.Consumer(
            name=name,
            query=_wire.query(query),
            after=after,
            order_by=order_by,
            max_attempts=max_attempts,
            ack_within_millis=round(ack_within * 1000),
            strict=strict,
            key=new_key(),
        )
        yield from self._ask_at("Put", request, pb.ConsumerChanged, after=after)

    def delete(self, name: str) -> Steps[None]:
        yield from self._ask("Delete", pb.DeleteConsumerRequest(consumer=name, key=new_key()), pb.ConsumerChanged)

    def statuses(self) -> Steps[list[ConsumerStatus]]:
        found, cursors = yield from self._ask_at("List", pb.ListConsumersRequest(), pb.ConsumerList)
        return [
            ConsumerStatus(
                s.consumer.name, cursors.hand_out(s.position), s.lag_events, s.lag_millis / 1000, s.parked, s.counting
            )
            for s in found.consumers
        ]

    def receive_and_confirm(self, name: str, most: int, wait: float) -> Steps[list[Message]]:
        budget = Budget(self._timeout + wait)
        messages = (yield from self.receive(name, most, wait)).messages
        if messages:
            # Unconfirmed ones count as attempts only if the caller says that they failed.
            with contextlib.suppress(Refused):
                yield from self.within(budget.left()).confirm(name, [message.receipt for message in messages])
        return messages

    def within(self, timeout: float) -> "ConsumerCalls":
        return ConsumerCalls(self._cluster, min(self._timeout, timeout), self._worker)

    def of_a_new_worker(self) -> "ConsumerCalls":
        return ConsumerCalls(self._cluster, self._timeout, new_key())

    def confirm(self, name: str, receipts: Sequence[Receipt], echo: str = "") -> Steps[tuple[list[Receipt], str]]:
        """Returns the receipts that have ended, and the echo for a worker's next call."""
        tokens = [receipt.token for receipt in receipts]
        request = pb.ConfirmRequest(consumer=name, receipts=tokens, worker=self._worker, echo=echo)
        answer = yield from self._ask("Confirm", request, pb.Settled)
        return [Receipt(name, token) for token in answer.stale], answer.echo

    def receive(self, name: str, most: int, wait: float) -> Steps[Received]:
        request = pb.ReceiveRequest(
            consumer=name, max=most, wait_millis=round(wait * 1000), confirms=True, worker=self._worker
        )
        found, cursors = yield from self._ask_at("Receive", request, pb.Messages, wait)
        messages = [
            Message(Receipt(name, m.receipt), m.attempt, [_wire.stored(e, cursors) for e in m.events])
            for m in found.messages
        ]
        return Received(messages, found.order_by, found.ack_within_millis / 1000)

    def ack(self, name: str, receipts: Sequence[Receipt]) -> Steps[list[Receipt]]:
        request = pb.AckRequest(consumer=name, receipts=[receipt.token for receipt in receipts])
        return [Receipt(name, token) for token in (yield from self._ask("Ack", request, pb.Settled)).stale]

    def nack(
        self, name: str, receipts: Sequence[Receipt], error: str, delay: float, unhandled: bool = False
    ) -> Steps[list[Receipt]]:
        tokens = [receipt.token for receipt in receipts]
        error = error.encode(errors="backslashreplace").decode()[:500]
        request = pb.NackRequest(
            consumer=name, receipts=tokens, error=error, delay_millis=round(delay * 1000), unhandled=unhandled
        )
        return [Receipt(name, token) for token in (yield from self._ask("Nack", request, pb.Settled)).stale]

    def parked(self, name: str, after: int) -> Steps[list[ParkedMessage]]:
        request = pb.ListParkedRequest(consumer=name, after=after)
        found, cursors = yield from self._ask_at("ListParked", request, pb.ParkedList, after=after)
        return [
            ParkedMessage(cursors.hand_out(p.position), cursors.hand_out(p.last), p.attempts, p.error)
            for p in found.parked
        ]

    def unpark(self, method: str, name: str, position: int | None) -> Steps[int]:
        request = pb.UnparkRequest(consumer=name, position=position, key=new_key())
        found, _ = yield from self._ask_at(method, request, pb.Unparked, position=position)
        return found.messages

    def _ask(self, method: str, request: protobuf.Message, answer: type[AnswerT]) -> Steps[AnswerT]:
        return (yield from self._ask_at(method, request, answer))[0]

    def _ask_at(
        self, method: str, request: protobuf.Message, answer: type[AnswerT], wait: float = 0, **given: int | None
    ) -> Steps[tuple[AnswerT, Cursors]]:
        """For a call with positions. `given` has the caller's, by their fields in the request."""

        def admit() -> Lineage:
            lineage = self._cluster.pin.admit_call()
            for field, number in given.items():
                if number:
                    setattr(request, field, lineage.position_of(field, number))
            return lineage

        budget = Budget(self._timeout + wait, patience=1 + wait)
        found, lineage = yield from _calls.repeat(
            self._cluster, f"Consumers/{method}", request, answer, budget, admit, _reach
        )
        return found, lineage.cursors


def _reach(answer: protobuf.Message) -> tuple[int, int]:
    if not isinstance(answer, pb.Messages):
        return 0, 0
    return max((message.events[-1].position for message in answer.messages), default=0), answer.applied_term
