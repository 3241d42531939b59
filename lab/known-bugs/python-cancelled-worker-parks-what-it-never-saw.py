"""A consumer delivers each message at least once, and parks only one whose attempts have failed (docs/consumers.md). The way to
stop an asyncio worker is to cancel it, and "it then still waits for the handlers that are running". So a clean stop must cost no
message an attempt: Java's worker gives back those that it has not begun on.

A worker with a backlog is stopped and started 30 times, as by deployments, and then works to the end. Its consumer has
`max_attempts` 1, as for mail that must not go twice. CONTROL=1 never stops it."""

import asyncio
import random

from client_lib import lone_node, python_client
from rig import CONTROL, expect

k, node = python_client(), lone_node()
SALES = 4000
seen = set()


async def handle(message):
    await asyncio.sleep(0.002)
    seen.add(message.position)


async def main():
    async with k.AsyncClient(node.grpc, timeout=30) as client:
        await client.consumers.put("mail", k.Query.of("SeatSold"), max_attempts=1, ack_within=10)
        for _ in range(SALES // 100):
            await asyncio.gather(*(client.append(k.Event("SeatSold")) for _ in range(100)))
        for _ in range(0 if CONTROL else 30):
            worker, enough = (
                asyncio.create_task(client.consumers.work("mail", handle)),
                len(seen) + random.randrange(20, 60),
            )
            while len(seen) < enough and not worker.done():
                await asyncio.sleep(0.001)
            await asyncio.sleep(random.uniform(0, 0.01))
            worker.cancel()
            await asyncio.wait([worker])
        worker = asyncio.create_task(client.consumers.work("mail", handle))
        while (await client.consumers.statuses())[0].lag_events:
            await asyncio.sleep(0.5)
        worker.cancel()
        await asyncio.wait([worker])
        return await client.consumers.parked("mail")


parked = asyncio.run(asyncio.wait_for(main(), 180))
print(f"{len(seen)} of {SALES} messages were handled, and {len(parked)} parked: { {each.error for each in parked} }")
expect(len(seen) == SALES, f"{SALES - len(seen)} messages never reached the handler")
