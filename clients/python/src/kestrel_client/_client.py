"""The blocking client."""

import contextlib
import contextvars
import queue
import threading
import time
from collections.abc import Callable, Generator, Iterable
from contextlib import closing
from datetime import datetime
from typing import Any, Self
from uuid import UUID

import grpc

from . import _calls, _decide, _hosts, _wire
from ._balances import Balances
from ._base import CHANNEL_OPTIONS, BaseClient
from ._consumer_calls import ConsumerCalls
from ._consumers import Consumers
from ._facts import Fact, Limits, Logic
from ._model import Clause, Committed, Delivery, Event, FollowUp, Limit, Pick, Query, ReadResult, Receipt, StoredEvent
from ._pools import PoolCalls, Pools
from ._steps import Await, Call, Calls, Pending, Receive, Resolve, Setback, Sleep, Step, Steps, Subscribe, T, explain
from ._subscription import Subscription

_EVERYTHING = Query()


class Client(BaseClient[grpc.Channel]):
    """A connection to a Kestrel cluster. It is safe to share between threads, and one is enough for a process.

    Every call is retried, on other nodes if need be, until its timeout. Then it raises `Refused`, or `Unknown` if
    something that it sent may still commit. A bad request raises `Invalid`.
    """

    @property
    def consumers(self) -> Consumers:
        """Durable consumers, whose work several processes share."""
        return Consumers(ConsumerCalls(self._cluster, self._timeout), self._run)

    @property
    def pools(self) -> Pools:
        """The lists of tags that appends pick from."""
        return Pools(PoolCalls(self._cluster, self._timeout), self._run)

    def append(
        self,
        events: Event | Iterable[Event],
        *,
        ack: Receipt | None = None,
        condition: Iterable[Clause] = (),
        limits: Iterable[Limit] = (),
        follow_up: FollowUp | None = None,
        pick: Pick | None = None,
        not_after: datetime | None = None,
        key: str | None = None,
        history: UUID | str | None = None,
        timeout: float | None = None,
    ) -> Committed:
        """Appends all of the events or none, at most once for the key. Without a key it makes one.

        Raises `Conflict` if the condition does not hold, and `Declined` if a limit or a rule would be broken, or if
        its timestamp would be later than `not_after`. With `history`, a plain `after` is a position of that.
        """
        clauses = list(condition)
        wired = map(_wire.clause, clauses)
        request = _wire.append(events, wired, limits, _wire.key(key), not_after, ack, follow_up, pick)
        return self._run(_calls.settle(self._cluster, request, self._budget(timeout), clauses, history))

    def decide(
        self,
        facts: Iterable[Fact[Any]],
        logic: Logic,
        *,
        limits: Limits = (),
        follow_up: _decide.FollowUpOf = None,
        ack: Receipt | None = None,
        not_after: datetime | None = None,
        key: str | None = None,
        timeout: float | None = None,
    ) -> Committed:
        """Reads the facts, and appends what `logic` returns unless one of them has changed. If one has, it starts over.

        `logic` says no by raising `Rejected`. It may run several times, so it must have no side effects. `limits` may
        be a function of the facts too. A `Rejected` or `Declined` is final: nothing has committed with the key, and
        nothing ever will. If the key has committed already, the decision is made again on the facts as they were then.
        That returns a `duplicate` if it gives the same events, and otherwise raises `KeyReused`.
        """
        budget = self._budget(timeout)
        return self._run(_decide.decide(self._cluster, facts, logic, limits, key, budget, not_after, follow_up, ack))

    def abandon(self, key: str, *, timeout: float | None = None) -> Committed | None:
        """Cancels an `Unknown`. Returns None if nothing ever will commit with this key, or else what has."""
        return self._run(_calls.abandon(self._cluster, key, self._budget(timeout)))

    def look_up(self, key: str, *, timeout: float | None = None) -> Committed | None:
        """What has committed with this key, or None while it is open. Raises `Declined` if it is closed for good."""
        return self._run(_calls.look_up(self._cluster, key, self._budget(timeout)))

    def read(
        self,
        query: Query = _EVERYTHING,
        *,
        after: int = 0,
        before: int | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        limit: int | None = None,
        backwards: bool = False,
        # Saves the round in which the leader confirms a fresh read, and works without a majority. Off because the
        # answer may miss acknowledged appends. Use it for displays, or with a position that you know. The gain was not
        # measured, and no journal entry covers it.
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> ReadResult:
        """Every match between two positions, both exclusive. For more than fit in memory, use `limit` or `subscribe`.

        A read includes every append that was acknowledged before it began. With `at_least`, which may be 0, it need
        only reach that position and all that this client has written or seen. A range of time includes `since` and not
        `until`, and never splits an append.
        """
        selection = _wire.events(query, limit, backwards, since, until)
        return self._run(_calls.read(self._cluster, selection, after, before, at_least, self._budget(timeout)))

    def count(
        self,
        query: Query,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
    ) -> int:
        """How many events match, by a fresh read."""
        return self._run(_calls.count(self._cluster, query, since, until, self._budget(timeout)))

    def sum(
        self,
        query: Query,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
    ) -> int:
        """The sum of the amounts that the matches give the query's one tag, by a fresh read."""
        return self._run(_calls.sum_amounts(self._cluster, query, since, until, self._budget(timeout)))

    def balances(
        self,
        rule: str,
        prefix: str = "",
        *,
        types: str | Iterable[str] = (),
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> Balances:
        """Every tag under the prefix whose balance under the rule is not zero, as of one head.

        Each comes with its tag's newest event of `types`, or else of the rule's. `at_least` is as in `read`. The
        timeout bounds the wait for each page.
        """
        with closing(self._balance_pages(rule, prefix, types, at_least, timeout)) as pages:
            return self._run(pages.whole())

    def balance_pages(
        self,
        rule: str,
        prefix: str = "",
        *,
        types: str | Iterable[str] = (),
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> Generator[Balances, None, None]:
        """As `balances`, for more than fit in memory. There is at least one page, and all have the same head."""
        with closing(self._balance_pages(rule, prefix, types, at_least, timeout)) as pages:
            while page := self._run(pages.next()):
                yield page

    def subscribe(
        self,
        query: Query = _EVERYTHING,
        *,
        after: int = 0,
        since: datetime | None = None,
        history: UUID | str | None = None,
        term: int = 0,
    ) -> Generator[StoredEvent, None, None]:
        """History and then live events, with no gap or duplicate, through any outage, until the client is closed.

        `after` is a cursor, or a position of `history`. If the cluster has a later history by now, the subscription
        carries on only if the events up to `after` are the same there. Otherwise it raises `Invalid`. Appends
        before `since` are left out, so give that again when you resume.
        """
        with closing(self.deliveries(query, after=after, since=since, history=history, term=term)) as deliveries:
            for delivery in deliveries:
                yield from delivery.events

    def deliveries(
        self,
        query: Query = _EVERYTHING,
        *,
        after: int = 0,
        since: datetime | None = None,
        history: UUID | str | None = None,
        term: int = 0,
    ) -> Generator[Delivery, None, None]:
        """As `subscribe`, but in batches that also report progress when nothing matches. It suits checkpoints."""
        with closing(Subscription(self._cluster, query, after, history, term, since)) as subscription:
            while delivery := self._run(subscription.next()):
                yield delivery

    def close(self) -> None:
        """Calls under way end as if their time had run out, and subscriptions end."""
        for channel in self._channels_to_close():
            channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run(self, steps: Steps[T]) -> T:
        try:
            step = next(steps)
            while True:
                try:
                    result = self._perform(step)
                except Exception as failure:
                    step = steps.throw(failure)
                else:
                    step = steps.send(result)
        except StopIteration as done:
            value: T = done.value
            return value

    def _perform(self, step: Step) -> object:
        try:
            match step:
                case Call():
                    return self._call(step)
                case Await(pending, timeout):
                    return _await(pending, timeout)
                case Calls(calls, replied_at):
                    return self._perform_at_once(calls, replied_at)
                case Subscribe():
                    return _Stream(*self._open_stream(step))
                case Receive(stream, timeout):
                    return stream.receive(timeout)
                case Resolve():
                    return _hosts.resolve(step)
                case Sleep(seconds):
                    time.sleep(seconds)
                    return None
        except grpc.RpcError as error:
            raise explain(error) from None
        except ValueError:
            if self._cluster.closed:
                raise Setback("the client is closed") from None
            raise

    def _call(self, step: Call) -> object:
        channel, request = self._channel_for(step), step.request.SerializeToString()
        # Without threads, as in an `atexit` hook of Python 3.12, it is an ordinary call.
        with contextlib.suppress(RuntimeError):
            if step.longest is not None:
                # Only for a stream of requests does gRPC show the headers before the answer. The wire is the same.
                reply = channel.stream_unary(step.method).future(iter([request]), step.longest, step.metadata)
                try:
                    return reply.result(step.timeout)
                except grpc.FutureTimeoutError:
                    headers = threading.Thread(target=reply.initial_metadata, name="kestrel-call", daemon=True)
                    headers.start()
                    return Pending(reply, lambda: not headers.is_alive(), reply.cancel)
        return channel.unary_unary(step.method)(request, metadata=step.metadata, timeout=step.timeout)

    def _perform_at_once(self, calls: tuple[Call, ...], replied_at: list[float]) -> list[object]:
        """Not by an executor, which refuses work once the main thread has returned."""
        outcomes: list[object] = [None] * len(calls)

        def perform(index: int) -> None:
            try:
                outcomes[index] = self._perform(calls[index])
                replied_at.append(time.monotonic())
            except Exception as failure:
                outcomes[index] = failure

        started = []
        for index in range(len(calls)):
            thread = threading.Thread(target=perform, args=(index,), name="kestrel-call")
            try:
                thread.start()
                started.append(thread)
            except RuntimeError:  # as in an `atexit` hook of Python 3.12; a late answer is better than a wrong one
                perform(index)
        for thread in started:
            thread.join()
        return outcomes

    def _dial(self, address: str) -> grpc.Channel:
        target, options = _hosts.target(address)
        if self._credentials is None:
            return grpc.insecure_channel(target, (*CHANNEL_OPTIONS, *options))
        return grpc.secure_channel(target, self._credentials, (*CHANNEL_OPTIONS, *options))


def _await(pending: Pending, timeout: float) -> object:
    try:
        return pending.reply.result(timeout)
    except grpc.FutureTimeoutError:
        return pending


class _Stream:
    """gRPC cannot wait for one message with a timeout, so a thread does the waiting. It reads only when it is asked.

    Tracing may put a generator in place of the call. Only that thread can end one, when it next hears from the node or
    the connection's keepalive fails.
    """

    def __init__(self, call: Any, release: Callable[[], None]) -> None:
        self._call = call
        self._release = release
        self._wanted: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._arrived: queue.SimpleQueue[bytes | Exception] = queue.SimpleQueue()
        # A generator begins its span at the first read, and that belongs in the subscriber's trace.
        context = contextvars.copy_context()
        threading.Thread(target=context.run, args=(self._read,), name="kestrel-subscription", daemon=True).start()

    def receive(self, timeout: float) -> bytes:
        self._wanted.put(True)
        try:
            message = self._arrived.get(timeout=timeout)
        except queue.Empty:
            raise Setback("the node has gone silent") from None
        if isinstance(message, Exception):
            raise message
        return message

    def cancel(self) -> None:
        if hasattr(self._call, "cancel"):
            self._call.cancel()
        self._wanted.put(False)

    def _read(self) -> None:
        while self._wanted.get():
            try:
                self._arrived.put(next(self._call, Setback("the node ended the stream")))
            except Exception as failure:
                self._arrived.put(failure)
        self._release()
        if isinstance(self._call, Generator):
            self._call.close()
