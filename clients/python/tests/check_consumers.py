"""Each call about consumers, against the cluster at the given address. ConsumerGuideTest runs it."""

import sys
import threading

import pytest

from kestrel_client import Client, Declined, Event, Invalid, Message, ParkedMessage, Query

with Client(sys.argv[1], timeout=120) as kestrel:
    consumers = kestrel.consumers
    consumers.put("py", Query.of(tags="fan:py"), order_by="fan:", max_attempts=1, ack_within=3600, strict=True)
    first, *later = (kestrel.append(Event("Viewed", ["fan:py"])).first for _ in range(20))

    for again in (True, False):
        (message,) = consumers.receive("py", most=10, wait=60)
        assert consumers.nack("py", [message.receipt], error="no") == []
        assert consumers.ack("py", [message.receipt]) == [message.receipt]
        assert consumers.parked("py") == [ParkedMessage(first, first, 1, "no")]
        assert consumers.replay("py") if again else consumers.discard("py", first)
    with pytest.raises(Declined, match="receipt") as declined:
        kestrel.append(Event("Late"), ack=message.receipt)
    assert declined.value.stale_receipt

    seen: list[int] = []
    stop = threading.Event()

    def note(message: Message) -> None:
        seen.append(message.position)
        if len(seen) == len(later):
            stop.set()

    consumers.work("py", note, stop=stop)
    assert seen == later
    assert [(status.name, status.lag_events) for status in consumers.statuses()] == [("py", 0)]
    consumers.delete("py")
    with pytest.raises(Invalid):
        consumers.work("py", note)
