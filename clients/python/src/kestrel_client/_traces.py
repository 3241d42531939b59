"""Carries W3C trace context in the events' metadata. It does nothing unless the application has OpenTelemetry's API."""

from collections.abc import Iterator
from contextlib import contextmanager

from ._model import StoredEvent
from ._proto import store_pb2 as pb

try:
    from opentelemetry import context
    from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
except ImportError:
    _propagator = None
else:
    # Not the global one, which would put baggage into the log for good.
    _propagator = TraceContextTextMapPropagator()

PARENT = "traceparent"
_MOST_METADATA_ENTRIES = 64
_MOST_METADATA_BYTES = 64 << 10
_MOST_APPEND_BYTES = 8 << 20
_AMOUNT_BYTES = 8
_MOST_TAG_BYTES = 1024


def add_to(request: pb.Append) -> None:
    """Gives the current span to its events, unless that would make it too large for the store."""
    trace: dict[str, str] = {}
    if _propagator is not None:
        _propagator.inject(trace)
    if not trace:
        return
    events = [*request.events, *request.follow_up.events]
    unless = [name for item in request.follow_up.unless.items for name in (*item.types, *item.tags)]
    if _has_room(events, unless, trace, request.pick.count):
        for event in events:
            if PARENT not in event.metadata:
                event.metadata.update(trace)


def _has_room(events: list[pb.Event], unless: list[str], trace: dict[str, str], picks: int) -> bool:
    size = _utf8_size(*unless)
    for event in events:
        metadata = event.metadata if PARENT in event.metadata else {**event.metadata, **trace}
        metadata_size = _utf8_size(*metadata, *metadata.values())
        if len(metadata) > _MOST_METADATA_ENTRIES or metadata_size > _MOST_METADATA_BYTES:
            return False
        its = len(event.data) + metadata_size + _AMOUNT_BYTES * len(event.amounts)
        its += _utf8_size(event.type, *event.tags, *event.amounts)
        size += picks * (its + _MOST_TAG_BYTES) if event.per_picked else its
    return size <= _MOST_APPEND_BYTES


def _utf8_size(*texts: str) -> int:
    return len("".join(texts).encode())


@contextmanager
def resume_trace(stored: StoredEvent) -> Iterator[None]:
    """Makes the span under which the event was appended current, so that new spans and appends join its trace.

    A consumer's worker does this by itself.
    """
    if _propagator is None or PARENT not in stored.event.metadata:
        yield
        return
    token = context.attach(_propagator.extract(stored.event.metadata, context.get_current()))
    try:
        yield
    finally:
        context.detach(token)
