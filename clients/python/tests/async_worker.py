"""The worker of docs/consumers.md, with asyncio. ConsumerGuideTest runs it."""

import asyncio
import os

from kestrel_client import AsyncClient, Event, Message


async def main() -> None:
    async with AsyncClient(os.environ["KESTREL_CONNECT"]) as kestrel:

        async def issue(message: Message) -> None:
            (order,) = (tag for tag in message.events[0].event.tags if tag.startswith("order:"))
            await kestrel.append(Event("TicketIssued", [order]), ack=message.receipt)

        await kestrel.consumers.work("tickets", issue)


asyncio.run(main())
