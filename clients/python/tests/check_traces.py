"""Trace context, with OpenTelemetry's SDK, against the cluster at the given address. ConsumerGuideTest runs it."""

import asyncio
import subprocess
import sys
import threading
from datetime import timedelta

from opentelemetry import baggage, context, trace
from opentelemetry.sdk.trace import TracerProvider

from kestrel_client import AsyncClient, Client, Event, FollowUp, Message, Query, resume_trace

address = sys.argv[1]
tracer = TracerProvider().get_tracer("shop")


def current_trace() -> int:
    return trace.get_current_span().get_span_context().trace_id


async def trace_in_an_async_worker() -> int:
    seen: asyncio.Queue[int] = asyncio.Queue()
    async with AsyncClient(address, timeout=120) as client:
        await client.consumers.put("traced", Query.of("Mailed"))
        worker = asyncio.create_task(client.consumers.work("traced", lambda _: seen.put(current_trace())))
        found = await seen.get()
        worker.cancel()
        await asyncio.wait([worker])
        await client.consumers.delete("traced")
    return found


with Client(address, timeout=120) as kestrel:
    context.attach(baggage.set_baggage("secret", "x"))
    with tracer.start_as_current_span("pay"):
        paying = current_trace()
        kestrel.append(Event("Paid", "traced:py"), key="traced")
    with tracer.start_as_current_span("retry"):
        assert kestrel.append(Event("Paid", "traced:py"), key="traced").duplicate
        kestrel.append(Event("Odd", "traced:py", metadata={"traceparent": "nonsense"}))
    with tracer.start_as_current_span("no room for the context"):
        kestrel.append(Event("Full", metadata={f"m{n}": "" for n in range(64)}))
        kestrel.append(Event("Full", metadata={"mm": "é" * (2**15 - 1)}))
        large = [Event("Full", "t", b"x" * (2**20 - 14), amounts={"t": 1})] * 4
        kestrel.append(large, follow_up=FollowUp(large, after=timedelta(days=1)))
        less = [*large[1:], Event("Full", "t", b"x" * (2**20 - 1038), amounts={"t": 1})]
        kestrel.append(less, follow_up=FollowUp(large, after=timedelta(days=1), unless=Query.of("U" * 1024)))

    stop = threading.Event()

    def mail(message: Message) -> None:
        stop.set()
        kestrel.decide([], lambda _: Event("Mailed", "traced:py"), ack=message.receipt)
        stale.extend(kestrel.consumers.ack("traced", [message.receipt]))

    stale: list[object] = []
    kestrel.consumers.put("traced", Query.of("Paid"))
    kestrel.consumers.work("traced", mail, stop=stop)
    kestrel.consumers.delete("traced")
    assert len(stale) == 1, "the decision did not use its receipt"
    assert asyncio.run(trace_in_an_async_worker()) == paying

    without = f"""
import sys
sys.modules["opentelemetry"] = None
import kestrel_client as k
with k.Client({address!r}, timeout=120) as kestrel, k.resume_trace(kestrel.read(k.Query.of("Paid")).events[0]):
    kestrel.append(k.Event("Plain", "traced:py"))
"""
    subprocess.run([sys.executable, "-c", without], check=True)

    traces = []
    for stored in kestrel.read(Query.of(tags="traced:py")).events:
        with resume_trace(stored):
            traces.append((current_trace(), *stored.event.metadata))
    assert traces == [(paying, "traceparent"), (0, "traceparent"), (paying, "traceparent"), (0,)], traces
