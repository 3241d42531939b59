"""A client for Kestrel. Start with `Client`, or `AsyncClient` for asyncio."""

from ._async_client import AsyncClient
from ._balances import Balance, Balances
from ._client import Client
from ._consumer_calls import ConsumerStatus, Message, ParkedMessage
from ._consumers import AsyncConsumers, Consumers
from ._errors import Conflict, Declined, Invalid, KestrelError, KeyReused, Refused, Rejected, Unknown
from ._facts import Fact, Facts
from ._model import (
    Clause,
    Committed,
    Delivery,
    Event,
    FollowUp,
    Limit,
    Newest,
    Pick,
    Query,
    QueryItem,
    ReadResult,
    Receipt,
    StoredEvent,
    new_key,
)
from ._pools import AsyncPools, Pool, Pools
from ._traces import resume_trace

__all__ = [
    "AsyncClient",
    "AsyncConsumers",
    "AsyncPools",
    "Balance",
    "Balances",
    "Clause",
    "Client",
    "Committed",
    "Conflict",
    "ConsumerStatus",
    "Consumers",
    "Declined",
    "Delivery",
    "Event",
    "Fact",
    "Facts",
    "FollowUp",
    "Invalid",
    "KestrelError",
    "KeyReused",
    "Limit",
    "Message",
    "Newest",
    "ParkedMessage",
    "Pick",
    "Pool",
    "Pools",
    "Query",
    "QueryItem",
    "ReadResult",
    "Receipt",
    "Refused",
    "Rejected",
    "StoredEvent",
    "Unknown",
    "new_key",
    "resume_trace",
]
