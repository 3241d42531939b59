"""The worker of docs/consumers.md, with asyncio. ConsumerGuideTest runs it."""

import asyncio
import os

from kestrel_client import AsyncClient, Event, Message


async def main() -> None:
    async with AsyncClient(os.environ["KESTREL_CONNECT"]) as kestrel:

        async def issue(message: Message) -> None:
            tickets = []
            for sale in message.events:
                (order,) = (tag for tag in sale.event.tags if tag.startswith("order:"))
                tickets.append(Event("TicketIssued", [order]))
            await kestrel.append(tickets, ack=message.receipt)

        await kestrel.consumers.work("tickets", issue)


asyncio.run(main())
