"""A client for Kestrel. Start with `Client`, or `AsyncClient` for asyncio."""

from ._async_client import AsyncClient
from ._client import Client
from ._errors import Conflict, Declined, Invalid, KestrelError, KeyReused, Refused, Rejected, Unknown
from ._facts import Fact, Facts
from ._model import (
    Clause,
    Committed,
    Delivery,
    Event,
    Limit,
    Newest,
    Query,
    QueryItem,
    ReadResult,
    StoredEvent,
    new_key,
)

__all__ = [
    "AsyncClient",
    "Clause",
    "Client",
    "Committed",
    "Conflict",
    "Declined",
    "Delivery",
    "Event",
    "Fact",
    "Facts",
    "Invalid",
    "KestrelError",
    "KeyReused",
    "Limit",
    "Newest",
    "Query",
    "QueryItem",
    "ReadResult",
    "Refused",
    "Rejected",
    "StoredEvent",
    "Unknown",
    "new_key",
]
