"""Durable consumers, for the blocking and the asyncio client."""

import threading
from collections.abc import Awaitable, Callable, Sequence

from ._consumer_calls import ConsumerCalls, ConsumerStatus, Message, ParkedMessage
from ._model import Query, Receipt
from ._workers import Run, RunAsync, TaskWorker, ThreadWorker


class Consumers:
    """A consumer is a durable position in a query, whose work several processes share. Times are in seconds.

    Every call is retried until the client's timeout. Then it raises `Refused`, but here it may have taken effect.
    """

    def __init__(self, calls: ConsumerCalls, run: Run) -> None:
        self._calls = calls
        self._run = run

    def put(
        self,
        name: str,
        query: Query,
        *,
        after: int = 0,
        order_by: str = "",
        max_attempts: int = 5,
        ack_within: float = 30,
        strict: bool = False,
    ) -> None:
        """Creates a consumer, unless it exists. Only its `max_attempts` and `ack_within` can change."""
        self._run(self._calls.put(name, query, after, order_by, max_attempts, ack_within, strict))

    def delete(self, name: str) -> None:
        """Forgets its position and its parked messages."""
        self._run(self._calls.delete(name))

    def statuses(self) -> list[ConsumerStatus]:
        """Of all consumers, in the order of their names."""
        return self._run(self._calls.statuses())

    def receive(self, name: str, *, most: int = 1, wait: float = 0) -> list[Message]:
        """Waits up to `wait` for the first message. Each must then be acknowledged or given back."""
        return self._run(self._calls.receive_and_confirm(name, most, wait))

    def ack(self, name: str, receipts: Sequence[Receipt]) -> list[Receipt]:
        """Returns, once the others have committed, the receipts that had ended."""
        return self._run(self._calls.ack(name, receipts))

    def nack(self, name: str, receipts: Sequence[Receipt], *, error: str = "", delay: float = 0) -> list[Receipt]:
        """Counts a failed attempt, and has the messages delivered again after the delay. It answers as `ack` does."""
        return self._run(self._calls.nack(name, receipts, error, delay))

    def parked(self, name: str, *, after: int = 0) -> list[ParkedMessage]:
        """The oldest thousand after a position."""
        return self._run(self._calls.parked(name, after))

    def replay(self, name: str, position: int | None = None) -> int:
        """Has one parked message, or all, delivered again. Returns how many."""
        return self._run(self._calls.unpark("Replay", name, position))

    def discard(self, name: str, position: int) -> bool:
        """Gives a parked message up for good. Returns whether there was one."""
        return self._run(self._calls.unpark("Discard", name, position)) > 0

    def work(
        self,
        name: str,
        handler: Callable[[Message], object],
        *,
        concurrency: int = 16,
        stop: threading.Event | None = None,
    ) -> None:
        """Handles messages on so many threads, until `stop` is set, the client is closed, or Ctrl-C.

        A message is acknowledged when the handler returns, and tried again later if it raises. This call waits out any
        outage, and for the handlers that are running. It raises `Invalid` if there is no such consumer.
        """
        ThreadWorker(self._calls, self._run, name, handler, concurrency).work(stop or threading.Event())


class AsyncConsumers:
    """`Consumers` for asyncio, with the same methods."""

    def __init__(self, calls: ConsumerCalls, run: RunAsync) -> None:
        self._calls = calls
        self._run = run

    async def put(
        self,
        name: str,
        query: Query,
        *,
        after: int = 0,
        order_by: str = "",
        max_attempts: int = 5,
        ack_within: float = 30,
        strict: bool = False,
    ) -> None:
        await self._run(self._calls.put(name, query, after, order_by, max_attempts, ack_within, strict))

    async def delete(self, name: str) -> None:
        await self._run(self._calls.delete(name))

    async def statuses(self) -> list[ConsumerStatus]:
        return await self._run(self._calls.statuses())

    async def receive(self, name: str, *, most: int = 1, wait: float = 0) -> list[Message]:
        return await self._run(self._calls.receive_and_confirm(name, most, wait))

    async def ack(self, name: str, receipts: Sequence[Receipt]) -> list[Receipt]:
        return await self._run(self._calls.ack(name, receipts))

    async def nack(self, name: str, receipts: Sequence[Receipt], *, error: str = "", delay: float = 0) -> list[Receipt]:
        return await self._run(self._calls.nack(name, receipts, error, delay))

    async def parked(self, name: str, *, after: int = 0) -> list[ParkedMessage]:
        return await self._run(self._calls.parked(name, after))

    async def replay(self, name: str, position: int | None = None) -> int:
        return await self._run(self._calls.unpark("Replay", name, position))

    async def discard(self, name: str, position: int) -> bool:
        return await self._run(self._calls.unpark("Discard", name, position)) > 0

    async def work(self, name: str, handler: Callable[[Message], Awaitable[object]], *, concurrency: int = 16) -> None:
        """See `Consumers.work`. Cancel it to stop; it then still waits for the handlers that are running."""
        await TaskWorker(self._calls, self._run, name, handler, concurrency).work()
