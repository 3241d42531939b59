"""Durable consumers, for the blocking and the asyncio client."""

import asyncio
import logging
import threading
from collections.abc import Awaitable, Callable, Sequence
from concurrent import futures
from typing import Protocol

from ._consumer_calls import ConsumerCalls, ConsumerStatus, Message, ParkedMessage
from ._errors import KestrelError, Refused
from ._model import Query, Receipt
from ._steps import Steps, T
from ._traces import resume_trace

_LOG = logging.getLogger("kestrel_client")
_POLL_SECONDS = 0.5
_LONGEST_RETRY_SECONDS = 300


class _Run(Protocol):
    def __call__(self, steps: Steps[T]) -> T: ...


class _RunAsync(Protocol):
    def __call__(self, steps: Steps[T]) -> Awaitable[T]: ...


class Consumers:
    """A consumer is a durable position in a query, whose work several processes share. Times are in seconds.

    Every call is retried until the client's timeout. Then it raises `Refused`, but here it may have taken effect.
    """

    def __init__(self, calls: ConsumerCalls, run: _Run) -> None:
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
        return self._run(self._calls.receive(name, most, wait))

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
        worker = _Worker(self._calls, name, concurrency)
        acknowledging = threading.Lock()

        def handle(message: Message) -> None:
            try:
                with resume_trace(message.events[0]):
                    _require_finished(handler(message))
            except Exception as failure:
                self._run(worker.fail(message, failure))
            else:
                worker.handled.append(message.receipt)
                with acknowledging:
                    self._run(worker.acknowledge(message))

        running: set[futures.Future[None]] = set()
        with futures.ThreadPoolExecutor(concurrency, f"kestrel-{name}") as pool:
            while not (self._calls.closed or (stop and stop.is_set())):
                patience = _POLL_SECONDS if len(running) == concurrency else 0
                running = futures.wait(running, patience, futures.FIRST_COMPLETED).not_done
                running.update(pool.submit(handle, message) for message in self._run(worker.poll(len(running))))


class AsyncConsumers:
    """`Consumers` for asyncio, with the same methods."""

    def __init__(self, calls: ConsumerCalls, run: _RunAsync) -> None:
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
        return await self._run(self._calls.receive(name, most, wait))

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
        worker = _Worker(self._calls, name, concurrency)
        acknowledging = asyncio.Lock()

        async def handle(message: Message) -> None:
            try:
                with resume_trace(message.events[0]):
                    await handler(message)
            except Exception as failure:
                await self._run(worker.fail(message, failure))
            else:
                worker.handled.append(message.receipt)
                async with acknowledging:
                    await self._run(worker.acknowledge(message))

        running: set[asyncio.Task[None]] = set()
        try:
            while not self._calls.closed:
                if len(running) == concurrency:
                    await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                running = {task for task in running if not task.done()}
                messages = await self._run(worker.poll(len(running)))
                running.update(asyncio.create_task(handle(message)) for message in messages)
        finally:
            await asyncio.gather(*running)


class _Worker:
    """The calls of one `work`. Whoever has the turn to acknowledge does so for all who wait, so those gather."""

    def __init__(self, calls: ConsumerCalls, name: str, concurrency: int) -> None:
        if concurrency < 1:
            raise ValueError(f"concurrency must be at least 1, not {concurrency}")
        self.handled: list[Receipt] = []
        self._calls = calls
        self._name = name
        self._concurrency = concurrency

    def poll(self, running: int) -> Steps[list[Message]]:
        try:
            if running < self._concurrency:
                return (yield from self._calls.receive(self._name, self._concurrency - running, _POLL_SECONDS))
        except Refused as failure:
            if not self._calls.closed:
                _LOG.warning("The worker of %s cannot receive, and keeps trying: %s", self._name, failure)
        return []

    def acknowledge(self, own: Message) -> Steps[None]:
        receipts = self.handled[:]
        if own.receipt in receipts:
            del self.handled[: len(receipts)]
            yield from self._report(self._calls.ack(self._name, receipts))

    def fail(self, message: Message, failure: Exception) -> Steps[None]:
        text = "Attempt %d at the message of %s at position %d failed."
        _LOG.warning(text, message.attempt, self._name, message.position, exc_info=failure)
        delay = min(4 ** min(message.attempt - 1, 5), _LONGEST_RETRY_SECONDS)
        yield from self._report(self._calls.nack(self._name, [message.receipt], repr(failure), delay))

    def _report(self, call: Steps[list[Receipt]]) -> Steps[None]:
        try:
            yield from call
        except KestrelError as failure:
            _LOG.warning("Messages of %s may be delivered again: %s", self._name, failure)


def _require_finished(result: object) -> None:
    if isinstance(result, Awaitable):
        raise TypeError("the handler is async, so it has not run; use AsyncClient")
