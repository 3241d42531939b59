"""seller.py ADDRESSES: sells through the Python client, and prints each outcome. See applications.py."""
import json, random, sys, threading, time, uuid
from kestrel_client import Client, Declined, Event, Fact, Query, Refused, Rejected, Unknown

client, printing = Client(*sys.argv[1].split(",")), threading.Lock()


def say(**record):
    with printing:
        print(json.dumps(record), flush=True)


def decide(order, timeout):
    key, seat, fan = f"order-{order}", f"c.seat:{order // 6}", f"c.fan:{order // 60}-{order % 2}"
    facts = [Fact.count(Query.of("Booked", seat)), Fact.count(Query.of("Released", seat)), Fact.count(Query.of("Booked", fan))]

    def logic(values):
        booked, released, bought = (values[fact] for fact in facts)
        if order % 5 == 0 and booked > released:
            return Event("Released", ["c.all", seat], key)
        if order % 5 and booked == released and bought < 4:
            return Event("Booked", ["c.all", seat, fan], key)
        raise Rejected("no")
    return client.decide(facts, logic, key=key, timeout=timeout)


def sell():
    while True:
        order, timeout = int(time.time() * 60) + random.randrange(30), random.choice([0.02, 0.3, 3])
        data, first = f"order-{order}" if random.random() < 0.7 else str(uuid.uuid4()), None
        try:
            first = (decide(order, timeout) if data.startswith("order") else client.append(Event("Noted", ["c.all"], data), timeout=timeout)).first
            outcome = "ok"
        except Exception as error:
            outcome = {Rejected: "no", Declined: "no", Refused: "refused", Unknown: "unknown"}.get(type(error), repr(error))
        say(k="call", data=data, o=outcome, first=first)
        try:
            first and say(k="read", floor=first, head=client.read(Query.of(tags="c.all"), limit=1, at_least=0, timeout=1).head)
        except (Refused, Unknown):
            pass
        time.sleep(0.1)


for _ in range(4):
    threading.Thread(target=sell, daemon=True).start()
for stored in client.subscribe(Query.of(tags="c.all")):
    say(k="sub", position=stored.position, data=stored.event.data.decode())
