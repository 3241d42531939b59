"""The asyncio client."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Iterable
from contextlib import aclosing, closing
from datetime import datetime
from typing import Any, Self
from uuid import UUID

import grpc

from . import _calls, _decide, _hosts, _wire
from ._balances import Balances
from ._base import CHANNEL_OPTIONS, BaseClient
from ._consumer_calls import ConsumerCalls
from ._consumers import AsyncConsumers
from ._facts import Fact, Limits, Logic
from ._model import Clause, Committed, Delivery, Event, FollowUp, Limit, Pick, Query, ReadResult, Receipt, StoredEvent
from ._pools import AsyncPools, PoolCalls
from ._steps import Await, Call, Calls, Pending, Receive, Resolve, Setback, Sleep, Step, Steps, Subscribe, T, explain
from ._subscription import Subscription

_EVERYTHING = Query()


class AsyncClient(BaseClient[grpc.aio.Channel]):
    """`Client` for asyncio, with the same methods. It belongs to the event loop on which it is first used.

    Cancelling an `append` or a `decide` does not cancel what it has sent. Give it a key, and `abandon` that afterwards.
    """

    @property
    def consumers(self) -> AsyncConsumers:
        """Durable consumers, whose work several processes share."""
        return AsyncConsumers(ConsumerCalls(self._cluster, self._timeout), self._run)

    @property
    def pools(self) -> AsyncPools:
        """The lists of tags that appends pick from."""
        return AsyncPools(PoolCalls(self._cluster, self._timeout), self._run)

    async def append(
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

        See `Client.append`.
        """
        clauses = list(condition)
        wired = map(_wire.clause, clauses)
        request = _wire.append(events, wired, limits, _wire.key(key), not_after, ack, follow_up, pick)
        return await self._run(_calls.settle(self._cluster, request, self._budget(timeout), clauses, history))

    async def decide(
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

        See `Client.decide`.
        """
        budget = self._budget(timeout)
        return await self._run(
            _decide.decide(self._cluster, facts, logic, limits, key, budget, not_after, follow_up, ack)
        )

    async def abandon(self, key: str, *, timeout: float | None = None) -> Committed | None:
        """Cancels an `Unknown`. Returns None if nothing ever will commit with this key, or else what has."""
        return await self._run(_calls.abandon(self._cluster, key, self._budget(timeout)))

    async def look_up(self, key: str, *, timeout: float | None = None) -> Committed | None:
        """What has committed with this key, or None while it is open. Raises `Declined` if it is closed for good."""
        return await self._run(_calls.look_up(self._cluster, key, self._budget(timeout)))

    async def read(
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

        See `Client.read`.
        """
        selection = _wire.events(query, limit, backwards, since, until)
        return await self._run(_calls.read(self._cluster, selection, after, before, at_least, self._budget(timeout)))

    async def count(
        self,
        query: Query,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
    ) -> int:
        """How many events match, by a fresh read."""
        return await self._run(_calls.count(self._cluster, query, since, until, self._budget(timeout)))

    async def sum(
        self,
        query: Query,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
    ) -> int:
        """The sum of the amounts that the matches give the query's one tag, by a fresh read."""
        return await self._run(_calls.sum_amounts(self._cluster, query, since, until, self._budget(timeout)))

    async def balances(
        self,
        rule: str,
        prefix: str = "",
        *,
        types: str | Iterable[str] = (),
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> Balances:
        """Every tag under the prefix whose balance under the rule is not zero, as of one head.

        See `Client.balances`.
        """
        with closing(self._balance_pages(rule, prefix, types, at_least, timeout)) as pages:
            return await self._run(pages.whole())

    async def balance_pages(
        self,
        rule: str,
        prefix: str = "",
        *,
        types: str | Iterable[str] = (),
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> AsyncGenerator[Balances, None]:
        """As `balances`, for more than fit in memory. There is at least one page, and all have the same head."""
        with closing(self._balance_pages(rule, prefix, types, at_least, timeout)) as pages:
            while page := await self._run(pages.next()):
                yield page

    async def subscribe(
        self,
        query: Query = _EVERYTHING,
        *,
        after: int = 0,
        since: datetime | None = None,
        history: UUID | str | None = None,
        term: int = 0,
    ) -> AsyncGenerator[StoredEvent, None]:
        """History and then live events, with no gap or duplicate, through any outage, until the client is closed.

        `after` is a cursor, or a position of `history`. If the cluster has a later history by now, the subscription
        carries on only if the events up to `after` are the same there. Otherwise it raises `Invalid`. Appends
        before `since` are left out, so give that again when you resume.
        """
        async with aclosing(self.deliveries(query, after=after, since=since, history=history, term=term)) as deliveries:
            async for delivery in deliveries:
                for event in delivery.events:
                    yield event

    async def deliveries(
        self,
        query: Query = _EVERYTHING,
        *,
        after: int = 0,
        since: datetime | None = None,
        history: UUID | str | None = None,
        term: int = 0,
    ) -> AsyncGenerator[Delivery, None]:
        """As `subscribe`, but in batches that also report progress when nothing matches. It suits checkpoints."""
        with closing(Subscription(self._cluster, query, after, history, term, since)) as subscription:
            while delivery := await self._run(subscription.next()):
                yield delivery

    async def close(self) -> None:
        """Calls under way end as if their time had run out, and subscriptions end."""
        for channel in self._channels_to_close():
            await channel.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _run(self, steps: Steps[T]) -> T:
        try:
            step = next(steps)
            while True:
                try:
                    result = await self._perform(step)
                except Exception as failure:
                    step = steps.throw(failure)
                else:
                    step = steps.send(result)
        except StopIteration as done:
            value: T = done.value
            return value

    async def _perform_timed(self, call: Call, replied_at: list[float]) -> object:
        reply = await self._perform(call)
        replied_at.append(time.monotonic())
        return reply

    async def _perform(self, step: Step) -> object:
        try:
            match step:
                case Call():
                    return await self._call(step)
                case Await(pending, timeout):
                    return await _await(pending, timeout)
                case Calls(calls, replied_at):
                    timed = (self._perform_timed(each, replied_at) for each in calls)
                    return await asyncio.gather(*timed, return_exceptions=True)
                case Subscribe():
                    call, release = self._open_stream(step)
                    call.add_done_callback(lambda _: release())
                    return call
                case Receive(stream, timeout):
                    async with asyncio.timeout(timeout):
                        message = await stream.read()
                    if not isinstance(message, bytes):
                        raise Setback("the node ended the stream")
                    return message
                case Resolve():
                    return await asyncio.to_thread(_hosts.resolve, step)
                case Sleep(seconds):
                    await asyncio.sleep(seconds)
                    return None
        except grpc.RpcError as error:
            raise explain(error) from None
        except TimeoutError:
            raise Setback("the node has gone silent") from None
        except asyncio.CancelledError:
            # Closing a channel makes its calls raise this, although nobody has cancelled their tasks.
            task = asyncio.current_task()
            if self._cluster.closed and task and not task.cancelling():
                raise Setback("the client is closed") from None
            raise

    async def _call(self, step: Call) -> object:
        channel, request = self._channel_for(step), step.request.SerializeToString()
        if step.longest is None:
            return await channel.unary_unary(step.method)(request, metadata=step.metadata, timeout=step.timeout)
        # Only for a stream of requests does gRPC show the headers before the answer. The wire is the same.
        call = channel.stream_unary(step.method)(iter([request]), metadata=step.metadata, timeout=step.longest)
        reply, headers = _in_background(call), _in_background(call.initial_metadata())
        return await _await(Pending(reply, headers.done, call.cancel), step.timeout)

    def _dial(self, address: str) -> grpc.aio.Channel:
        target, options = _hosts.target(address)
        if self._credentials is None:
            return grpc.aio.insecure_channel(target, (*CHANNEL_OPTIONS, *options))
        return grpc.aio.secure_channel(target, self._credentials, (*CHANNEL_OPTIONS, *options))


def _in_background(work: Awaitable[T]) -> asyncio.Future[T]:
    """Nobody need look at how it ends."""
    task = asyncio.ensure_future(work)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task


async def _await(pending: Pending, timeout: float) -> object:
    try:
        await asyncio.wait([pending.reply], timeout=timeout)
    except asyncio.CancelledError:
        pending.cancel()
        raise
    return pending.reply.result() if pending.reply.done() else pending
