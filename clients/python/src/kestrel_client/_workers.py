"""What `work` does, on threads or with asyncio.

Both receive apart from their caller. So Ctrl-C or a cancellation never cuts off an answer that has messages in it.
"""

import asyncio
import contextlib
import logging
import math
import queue
import threading
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Protocol

from ._consumer_calls import ConsumerCalls, Message
from ._errors import Refused
from ._model import Receipt
from ._steps import Steps, T
from ._traces import resume_trace

_LOG = logging.getLogger("kestrel_client")
_POLL_SECONDS = 0.5
_CONFIRM_SECONDS = 1
# Well within the silence after which the leader takes a worker for dead.
_CONFIRM_TIMEOUT_SECONDS = 10
_MOST_MESSAGES = 10_000
_LONGEST_RETRY_SECONDS = 300
# Enough for a handler to return whose append has just acknowledged its message.
_BUSY_KEY_WAIT_SECONDS = 0.1
_BUSY_KEY_RETRY_SECONDS = 0.5
# A handler counts as hung after twice `ack_within`, but never sooner than this.
_LEAST_CLAIM_SECONDS = 15
# So many handlers that hang give up their places.
_MOST_PASSED_OVER = 256


class Run(Protocol):
    def __call__(self, steps: Steps[T]) -> T: ...


class RunAsync(Protocol):
    def __call__(self, steps: Steps[T]) -> Awaitable[T]: ...


@dataclass(frozen=True)
class _Job:
    """A message, with its position and its order keys."""

    message: Message
    keys: set[int | str]
    claim_seconds: float


class _BusyKeys:
    """The keys of the running handlers. The leader lets a key go once its message is acknowledged, which may be sooner.

    A handler that hangs loses its keys in the end, and leaves it to the leader what may run beside it.
    """

    def __init__(self) -> None:
        self._claims: dict[int | str, list[tuple[_Job, float]]] = {}

    def try_to_take(self, job: _Job) -> bool:
        now = time.monotonic()
        if any(until > now for key in job.keys for _, until in self._claims.get(key, ())):
            return False
        for key in job.keys:
            self._claims.setdefault(key, []).append((job, now + job.claim_seconds))
        return True

    def hung(self) -> int:
        now = time.monotonic()
        return sum(until <= now for key, claims in self._claims.items() if isinstance(key, int) for _, until in claims)

    def release(self, job: _Job) -> None:
        for key in job.keys:
            if others := [claim for claim in self._claims.pop(key) if claim[0] is not job]:
                self._claims[key] = others


class _Worker:
    """The calls of one `work`. Whoever has the turn to acknowledge does so for all who wait, so those gather."""

    def __init__(self, calls: ConsumerCalls, name: str, concurrency: int) -> None:
        if concurrency < 1:
            raise ValueError(f"concurrency must be at least 1, not {concurrency}")
        self._calls = calls.of_a_new_worker()
        self._name = name
        self._concurrency = min(concurrency, _MOST_MESSAGES - _MOST_PASSED_OVER)
        self._held: set[Receipt] = set()
        self._may_be_awaited = False
        self._echo = ""
        self._handled: list[Receipt] = []
        self._busy = _BusyKeys()
        self._interrupted = False

    def _goes_on(self) -> bool:
        return not (self._interrupted or self._calls.closed)

    def _places(self) -> int:
        """The only place is never given up, since its handler may not be safe to run twice at once."""
        return 1 if self._concurrency == 1 else self._concurrency + min(self._busy.hung(), _MOST_PASSED_OVER)

    def _poll(self, most: int) -> Steps[list[_Job]]:
        try:
            received = yield from self._calls.receive(self._name, most, _POLL_SECONDS)
        except Refused as failure:
            if not self._calls.closed:
                _LOG.warning("The worker of %s cannot receive, and keeps trying: %s", self._name, failure)
            return []
        if self._interrupted and received.messages:
            yield from self._give_back(received.messages, 0)
            return []
        claim = max(_LEAST_CLAIM_SECONDS, 2 * received.ack_within)
        return [_Job(message, _keys_of(message, received.order_by), claim) for message in received.messages]

    def _confirm(self, jobs: list[_Job]) -> Steps[list[_Job]]:
        """Tells the leader all that this worker is at, and returns the new jobs that may begin. One call at a time."""
        if not (jobs or self._may_be_awaited):
            return jobs
        self._may_be_awaited = True
        new = {job.message.receipt for job in jobs}
        try:
            stale, self._echo = yield from self._calls.within(_CONFIRM_TIMEOUT_SECONDS).confirm(
                self._name, [*self._held.copy(), *new], self._echo
            )
        except Exception as failure:  # the function that gives the token may raise anything
            if jobs:
                _LOG.warning("The worker of %s cannot confirm messages, and gives them back: %s", self._name, failure)
                yield from self._give_back([job.message for job in jobs], 0, _CONFIRM_SECONDS)
            return []
        new.difference_update(stale)
        self._held.update(new)
        return [job for job in jobs if job.message.receipt in new]

    def _acknowledge(self, own: Message) -> Steps[None]:
        receipts = self._handled[:]
        if own.receipt in receipts:
            del self._handled[: len(receipts)]
            yield from self._report(self._calls.ack(self._name, receipts))

    def _fail(self, message: Message, failure: BaseException) -> Steps[None]:
        text = "Attempt %d at the message of %s at position %d failed."
        _LOG.warning(text, message.attempt, self._name, message.position, exc_info=failure)
        delay = min(4 ** min(message.attempt - 1, 5), _LONGEST_RETRY_SECONDS)
        yield from self._report(self._calls.nack(self._name, [message.receipt], _describe(failure), delay))

    def _give_back(self, messages: list[Message], delay: float, timeout: float = math.inf) -> Steps[None]:
        receipts = [message.receipt for message in messages]
        yield from self._report(self._calls.within(timeout).nack(self._name, receipts, "", delay, unhandled=True))

    def _report(self, call: Steps[list[Receipt]]) -> Steps[None]:
        try:
            yield from call
        except Exception as failure:  # the function that gives the token may raise anything
            _LOG.warning("Messages of %s may be delivered again: %s", self._name, failure)


class ThreadWorker(_Worker):
    """It has threads of its own, since an executor takes no work once the main thread has returned."""

    def __init__(
        self, calls: ConsumerCalls, run: Run, name: str, handler: Callable[[Message], object], concurrency: int
    ) -> None:
        super().__init__(calls, name, concurrency)
        self._run = run
        self._handler = handler
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._unfinished = 0
        self._changed = threading.Condition()
        self._acknowledging = threading.Lock()
        self._confirming = threading.Lock()
        self._ended = threading.Event()
        self._failure: BaseException | None = None

    def work(self, stop: threading.Event) -> None:
        self._start(lambda: self._supervise(stop))
        try:
            self._ended.wait()
        finally:
            self._interrupted = True
            self._ended.wait()
        if self._failure is not None:
            raise self._failure

    def _start(self, target: Callable[[], None]) -> threading.Thread:
        # Whether the process waits for the worker is up to the thread that has called it.
        thread = threading.Thread(target=target, name=f"kestrel-{self._name}", daemon=True)
        thread.start()
        return thread

    def _supervise(self, stop: threading.Event) -> None:
        handlers: list[threading.Thread] = []
        try:
            self._start(self._confirm_all)
            while len(handlers) < self._concurrency:
                handlers.append(self._start(self._handle_all))
            while self._goes_on() and not stop.is_set():
                with self._changed:
                    places = self._places()
                # Some versions of Python start no thread once the main one has returned.
                with contextlib.suppress(RuntimeError):
                    while len(handlers) < places:
                        handlers.append(self._start(self._handle_all))
                self._receive(min(places, len(handlers)))
        except BaseException as failure:
            self._failure = failure
        for _ in handlers:
            self._jobs.put(None)
        for thread in handlers:
            thread.join()
        self._ended.set()

    def _confirm_all(self) -> None:
        while not self._ended.wait(_CONFIRM_SECONDS):
            with self._confirming:
                self._run(self._confirm([]))

    def _receive(self, places: int) -> None:
        with self._changed:
            if self._unfinished >= places:
                self._changed.wait(_POLL_SECONDS)
                return
        if jobs := self._run(self._poll(places - self._unfinished)):
            with self._confirming:
                jobs = self._run(self._confirm(jobs))
        for job in jobs:
            with self._changed:
                self._unfinished += 1
            self._jobs.put(job)

    def _handle_all(self) -> None:
        while job := self._jobs.get():
            if self._take_keys(job):
                self._handle(job)
            else:
                self._run(self._give_back([job.message], _BUSY_KEY_RETRY_SECONDS))
            self._held.discard(job.message.receipt)
            with self._changed:
                self._unfinished -= 1
                self._changed.notify_all()

    def _take_keys(self, job: _Job) -> bool:
        with self._changed:
            return self._changed.wait_for(lambda: self._busy.try_to_take(job), _BUSY_KEY_WAIT_SECONDS)

    def _handle(self, job: _Job) -> None:
        try:
            self._call_handler(job)
        except BaseException as failure:
            self._run(self._fail(job.message, failure))
        else:
            self._handled.append(job.message.receipt)
            with self._acknowledging:
                self._run(self._acknowledge(job.message))

    def _call_handler(self, job: _Job) -> None:
        try:
            with resume_trace(job.message.events[0]):
                if isinstance(self._handler(job.message), Awaitable):
                    raise TypeError("the handler is async, so it has not run; use AsyncClient")
        finally:
            with self._changed:
                self._busy.release(job)
                self._changed.notify_all()


class TaskWorker(_Worker):
    """Runs each handler as a task."""

    def __init__(
        self,
        calls: ConsumerCalls,
        run: RunAsync,
        name: str,
        handler: Callable[[Message], Awaitable[object]],
        concurrency: int,
    ) -> None:
        super().__init__(calls, name, concurrency)
        self._run = run
        self._handler = handler
        self._keys_freed = asyncio.Event()
        self._acknowledging = asyncio.Lock()
        self._confirming = asyncio.Lock()

    async def work(self) -> None:
        receiving = asyncio.create_task(self._receive_all())
        try:
            await asyncio.shield(receiving)
        finally:
            self._interrupted = True
            await receiving

    async def _receive_all(self) -> None:
        running: set[asyncio.Task[None]] = set()
        confirming = asyncio.create_task(self._confirm_all())
        try:
            while self._goes_on():
                running = {task for task in running if not task.done()}
                if (room := self._places() - len(running)) <= 0:
                    await asyncio.wait(running, timeout=_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
                elif jobs := await self._run(self._poll(room)):
                    async with self._confirming:
                        jobs = await self._run(self._confirm(jobs))
                    running.update(asyncio.create_task(self._handle_and_forget(job)) for job in jobs)
        finally:
            try:
                await asyncio.gather(*running)
            finally:
                confirming.cancel()

    async def _confirm_all(self) -> None:
        while True:
            await asyncio.sleep(_CONFIRM_SECONDS)
            async with self._confirming:
                await self._run(self._confirm([]))

    async def _handle_and_forget(self, job: _Job) -> None:
        try:
            await self._handle(job)
        finally:
            self._held.discard(job.message.receipt)

    async def _take_keys(self, job: _Job) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_BUSY_KEY_WAIT_SECONDS):
                while not self._busy.try_to_take(job):
                    self._keys_freed.clear()
                    await self._keys_freed.wait()
                return True
        return False

    async def _handle(self, job: _Job) -> None:
        if not await self._take_keys(job):
            await self._run(self._give_back([job.message], _BUSY_KEY_RETRY_SECONDS))
            return
        try:
            await self._call_handler(job)
        except (Exception, asyncio.CancelledError) as failure:
            # Otherwise the handler has only awaited something that was cancelled.
            if (task := asyncio.current_task()) and task.cancelling() and not isinstance(failure, Exception):
                raise
            await self._run(self._fail(job.message, failure))
        else:
            self._handled.append(job.message.receipt)
            async with self._acknowledging:
                await self._run(self._acknowledge(job.message))

    async def _call_handler(self, job: _Job) -> None:
        try:
            with resume_trace(job.message.events[0]):
                await self._handler(job.message)
        finally:
            self._busy.release(job)
            self._keys_freed.set()


def _keys_of(message: Message, order_by: str) -> set[int | str]:
    tags = (tag for stored in message.events for tag in stored.event.tags) if order_by else ()
    return {message.position, *(tag for tag in tags if tag.startswith(order_by))}


def _describe(failure: BaseException) -> str:
    try:
        return repr(failure)
    except Exception:
        return type(failure).__qualname__
