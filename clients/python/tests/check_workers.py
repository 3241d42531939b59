"""What a worker does when things go wrong, against the node at KESTREL_CONNECT. WorkersTest runs it."""

# mypy: allow-untyped-defs, allow-untyped-calls

import asyncio
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from kestrel_client import AsyncClient, Client, Event, Query
from kestrel_client._consumer_calls import ConsumerCalls

ADDRESS = os.environ["KESTREL_CONNECT"]
PATIENCE = 60


@pytest.fixture
def kestrel():
    with Client(ADDRESS, timeout=PATIENCE) as client:
        yield client


@pytest.fixture
def name(kestrel):
    """A consumer with one attempt, and a sale for it."""
    name = f"py-{os.urandom(4).hex()}"
    kestrel.consumers.put(name, Query.of(tags=name), order_by="fan:", max_attempts=1, ack_within=3600)
    kestrel.append(Event("Sold", [name, "fan:ada"]))
    return name


def work_until(stop, kestrel, name, handle, *, uses_asyncio):
    async def main():
        async with AsyncClient(ADDRESS, timeout=PATIENCE) as client:
            worker = asyncio.create_task(client.consumers.work(name, lambda m: asyncio.to_thread(handle, m)))
            await asyncio.to_thread(stop.wait)
            worker.cancel()
            await asyncio.wait([worker])

    timer = threading.Timer(PATIENCE, stop.set)
    timer.start()
    asyncio.run(main()) if uses_asyncio else kestrel.consumers.work(name, handle, stop=stop)
    timer.cancel()


@pytest.mark.parametrize("uses_asyncio", [False, True])
def test_a_refund_waits_for_the_handler_of_its_sale_although_that_is_settled(kestrel, name, uses_asyncio):
    kestrel.append(Event("Refunded", [name, "fan:ada"]))
    effects, seen = [], {"Viewed": threading.Event(), "Refunded": threading.Event(), "Sold": threading.Event()}

    def handle(message):
        kind = message.events[0].event.type
        if kind == "Sold":
            kestrel.consumers.ack(name, [message.receipt])
            kestrel.append(Event("Viewed", [name, "fan:bob"]))
            seen["Viewed"].wait(PATIENCE)
            seen["Refunded"].wait(0.5)
        effects.append(kind)
        seen[kind].set()

    work_until(seen["Refunded"], kestrel, name, handle, uses_asyncio=uses_asyncio)
    assert effects == ["Viewed", "Sold", "Refunded"]


def test_a_handler_that_hangs_is_passed_over(kestrel, name):
    kestrel.consumers.put(name, Query.of(tags=name), order_by="fan:", max_attempts=1000, ack_within=1)
    both, stop = threading.Barrier(2), threading.Event()

    def handle(_):
        try:
            stop.is_set() or both.wait(PATIENCE)
        finally:
            stop.set()

    kestrel.consumers.work(name, handle, stop=stop)
    assert not both.broken


class UnprintableError(Exception):
    def __repr__(self):
        return self.args[0]


@pytest.mark.parametrize("failure", [SystemExit(1), UnprintableError(), UnprintableError("\ud83d")], ids="abc")
def test_any_failure_is_reported(kestrel, name, failure):
    stop = threading.Event()

    def handle(_):
        stop.set()
        raise failure

    kestrel.consumers.work(name, handle, stop=stop)
    assert len(kestrel.consumers.parked(name)) == 1


@pytest.mark.parametrize("uses_asyncio", [False, True])
def test_ctrl_c_costs_no_message_that_is_on_its_way_an_attempt(kestrel, name, monkeypatch, uses_asyncio):
    receive, seen = ConsumerCalls.receive, []
    signal.signal(signal.SIGINT, signal.default_int_handler)

    def interrupted(calls, consumer, most, _):
        monkeypatch.undo()
        found = yield from receive(calls, consumer, most, PATIENCE)
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)
        time.sleep(0.1)
        yield from calls.statuses()
        return found

    async def handle(message):
        seen.append(message)

    async def main():
        async with AsyncClient(ADDRESS, timeout=PATIENCE) as client:
            await client.consumers.work(name, handle)

    monkeypatch.setattr(ConsumerCalls, "receive", interrupted)
    with pytest.raises(KeyboardInterrupt):
        asyncio.run(main()) if uses_asyncio else kestrel.consumers.work(name, seen.append)
    assert [message.attempt for message in seen or kestrel.consumers.receive(name, wait=10)] == [1]


def test_a_worker_in_a_thread_outlives_the_main_thread(name):
    program = f"""
import threading
from kestrel_client import Client, Event

kestrel, begun, stop = Client("{ADDRESS}", timeout={PATIENCE}), threading.Event(), threading.Event()

def handle(message):
    print(message.events[0].event.type)
    if begun.is_set():
        return stop.set()
    begun.set()
    threading.main_thread().join(2)
    kestrel.append(Event("Refunded", ["{name}"]))

threading.Thread(target=lambda: kestrel.consumers.work("{name}", handle, stop=stop)).start()
begun.wait()
"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True, timeout=PATIENCE)
    assert output.split() == ["Sold", "Refunded"]
