"""The Python driver of `kestrel bench interfaces`. It takes a batch of calls a line, and gives its answers so."""

import asyncio
import json
import sys
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from datetime import UTC, datetime, timedelta
from typing import Any
from uuid import UUID

from kestrel_client import AsyncClient, Event, Fact, Facts, FollowUp, Limit, Pick, Query, StoredEvent

TIMEOUT_SECONDS = 30

Json = dict[str, Any]


def digest(events: list[StoredEvent]) -> str:
    checksum = 0
    for stored in events:
        head = f"{stored.position} {stored.event.type} {' '.join(stored.event.tags)}"
        checksum = zlib.crc32(stored.event.data, zlib.crc32(head.encode(), checksum))
    return f"{len(events)}/{checksum}"


def event(draft: Json, prefix: str = "") -> Event:
    data = prefix + draft["data"]
    return Event(draft["type"], draft["tags"], data, id=UUID(draft["id"]), amounts=draft.get("amounts"))


async def append(client: AsyncClient, call: Json) -> str:
    return str((await client.append([event(draft) for draft in call["events"]])).last)


async def follow_up(client: AsyncClient, call: Json) -> str:
    events = [event(draft) for draft in call["events"]]
    later = FollowUp(events, after=timedelta(milliseconds=call["after"]), unless=Query.of(tags=call["tag"]))
    return str((await client.append(events, follow_up=later)).last)


async def charge(client: AsyncClient, call: Json) -> str:
    limit = Limit(Query.of(tags=call["tag"]), at_most=2**53 - 1, sum=True)
    deadline = datetime.now(UTC) + timedelta(seconds=TIMEOUT_SECONDS)
    return str((await client.append(map(event, call["events"]), limits=[limit], not_after=deadline)).last)


async def pick(client: AsyncClient, call: Json) -> str:
    draft = call["events"][0]
    seated = Event(draft["type"], draft["tags"], draft["data"], per_picked=True)
    answer = await client.append(seated, pick=Pick(call["pool"], call["count"]))
    return " ".join([str(answer.last), *answer.picked])


async def sum_amounts(client: AsyncClient, call: Json) -> str:
    return str(await client.sum(Query.of(tags=call["tag"])))


async def decide(client: AsyncClient, call: Json) -> str:
    latest = Fact.latest(Query.of(tags=call["tag"]))
    histories = [Fact.events(Query.of(tags=call["history"]))] if "history" in call else []

    def logic(facts: Facts) -> Event:
        last = facts[latest]
        number = int(last.data.split(b" ", 1)[0]) if last else 0
        checksum = 0
        found = [each for history in histories for each in facts[history]]
        for each in found:
            checksum = zlib.crc32(each.data, checksum)
        return event(call["events"][0], f"{number + 1} {len(found)}/{checksum} ")

    return str((await client.decide([latest, *histories], logic)).last)


async def read(client: AsyncClient, call: Json) -> str:
    return digest((await client.read(Query.of(tags=call["tag"]))).events)


async def by_time(client: AsyncClient, call: Json) -> str:
    since, until = (datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=call[end]) for end in ("since", "until"))
    return digest((await client.read(Query.of(tags=call["tag"]), since=since, until=until)).events)


async def balances(client: AsyncClient, call: Json) -> str:
    rows = (await client.balances(call["rule"], call["tag"], types=call["types"])).balances
    names = zlib.crc32("".join([f"{row.tag}{row.type}" for row in rows]).encode())
    return f"{len(rows)}/{names}/{sum(row.balance * (row.position or 0) for row in rows)}"


async def subscribe(client: AsyncClient, call: Json) -> str:
    events: list[StoredEvent] = []
    async with asyncio.timeout(TIMEOUT_SECONDS), aclosing(client.subscribe(Query.of(tags=call["tag"]))) as stream:
        async for stored in stream:
            events.append(stored)
            if len(events) == call["count"]:
                break
    return digest(events)


class Feed:
    """The live subscription that the calls of a batch share."""

    def __init__(self, client: AsyncClient, call: Json) -> None:
        self.arrivals: dict[int, asyncio.Future[StoredEvent]] = defaultdict(asyncio.Future)
        self.in_order = True
        self.task = asyncio.create_task(self.listen(client, call))

    async def listen(self, client: AsyncClient, call: Json) -> None:
        reached = 0
        async with aclosing(client.subscribe(Query.of(tags=call["tag"]), after=call["after"])) as stream:
            async for stored in stream:
                self.in_order &= stored.position > reached
                reached = stored.position
                if not self.arrivals[reached].done():
                    self.arrivals[reached].set_result(stored)


feeds: dict[str, Feed] = {}


async def follow(client: AsyncClient, call: Json) -> str:
    if call["tag"] not in feeds:
        feeds[call["tag"]] = Feed(client, call)
    feed = feeds[call["tag"]]
    last = int(await append(client, call))
    await asyncio.wait_for(feed.arrivals[last], TIMEOUT_SECONDS)
    arrivals = [feed.arrivals.pop(at, None) for at in range(last - len(call["events"]) + 1, last + 1)]
    events = [arrival.result() for arrival in arrivals if arrival and arrival.done()]
    return f"{last} {digest(events) if feed.in_order else 'out of order'}"


OPERATIONS: dict[str, Callable[[AsyncClient, Json], Awaitable[str]]] = {
    "append": append,
    "decide": decide,
    "read": read,
    "subscribe": subscribe,
    "by-time": by_time,
    "balances": balances,
    "pick": pick,
    "follow": follow,
    "charge": charge,
    "sum": sum_amounts,
    "follow-up": follow_up,
}


async def run(client: AsyncClient, batch: Json) -> list[Json]:
    answers: list[Json] = [{} for _ in batch["calls"]]
    waiting = zip(batch["calls"], batch["dueNanos"], answers, strict=True)
    start = time.monotonic_ns()

    async def caller() -> None:
        for call, due, answer in waiting:
            if (early := start + due - time.monotonic_ns()) > 0:
                await asyncio.sleep(early / 1e9)
            try:
                if batch["operation"] not in OPERATIONS:
                    raise NotImplementedError("the Python driver has no such operation")
                answer["value"] = await OPERATIONS[batch["operation"]](client, call)
            except Exception as failure:
                answer["error"] = repr(failure)
            answer["endNanos"] = time.monotonic_ns() - start

    await asyncio.gather(*(caller() for _ in range(batch["callers"])))
    while feeds:
        feeds.popitem()[1].task.cancel()
    return answers


async def main(addresses: str) -> None:
    async with AsyncClient(addresses, timeout=TIMEOUT_SECONDS) as client:
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            print(json.dumps(await run(client, json.loads(line))), flush=True)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
