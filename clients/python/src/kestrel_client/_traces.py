"""Carries W3C trace context in the events' metadata. It does nothing unless the application has OpenTelemetry's API."""

from collections.abc import Iterator
from contextlib import contextmanager

from ._model import StoredEvent

try:
    from opentelemetry import context
    from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
except ImportError:
    _propagator = None
else:
    # Not the global one, which would put baggage into the log for good.
    _propagator = TraceContextTextMapPropagator()

PARENT = "traceparent"


def current() -> dict[str, str]:
    """Empty outside a span."""
    metadata: dict[str, str] = {}
    if _propagator is not None:
        _propagator.inject(metadata)
    return metadata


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
