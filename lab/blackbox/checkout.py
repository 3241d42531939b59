"""The clients that --checkout adds to the load: cards, holds that expire, deadlines, consumers and scoped tokens. They only record."""
import asyncio
import contextlib
import os
import time
import uuid

import wire
from load import DEADLINE, GRACE, MINE, now, outcome, q, short

RULES = {"cards": {"tagPrefix": "k.card:", "taken": ["Loaded"], "returned": ["Charged"], "sum": True},
         "floors": {"tagPrefix": "k.floor:", "taken": ["Loaded"], "returned": ["Charged"], "sum": True, "atMost": 900},
         "one-a-hold": {"tagPrefix": "k.hold:", "taken": ["Reserved"], "returned": ["Expired"], "atMost": 1}}
ORDERS = {"query": {"items": [{"types": ["Ordered"]}]}, "orderBy": "k.buyer:", "ackWithinMillis": 1500}
CONSUMERS = {"tickets": {**ORDERS, "maxAttempts": 1000},  # its workers acknowledge by appending
             "mail": {**ORDERS, "maxAttempts": 3},
             "strict": {**ORDERS, "maxAttempts": 3, "strict": True}}
LARGEST_AMOUNT = 2 ** 53 - 1
POISON = "k.poison"
TILL = ["--append-types", "Till*", "--read-types", "Till*,Sold", "--own-keys", "till-*"]
DRAIN_WITHIN = 120  # seconds


def later(key):
    """What the data of a follow-up's events begin with, as that of other events begins with their key."""
    return key + "~later"


def follow_up(key, after_millis, events, unless=None):
    return {"afterMillis": after_millis, **({"unless": unless} if unless else {}), "events": [
        {"type": kind, "tags": [MINE, *tags], "data": f"{later(key)}#{i}"} for i, (kind, tags) in enumerate(events)]}


def ends(events):
    return [[e["position"], e["lastOfAppend"], e.get("writer")] for e in events]


class Checkout:
    def __init__(self, load):
        self.load, self.rand = load, load.rand
        path = f"{load.args.dir}/secrets/till.token"
        self.till = wire.secret(path) if os.path.exists(path) else None
        self.tills = {n: wire.Exchange(a, self.till, load.pins[n]) for n, a in (node.split("=") for node in load.args.nodes)} if self.till else {}

    def recent(self, family, per_second, among):
        """One of a few tags that are busy now, or at times one of any age."""
        top = int((now() - self.load.began) * per_second)
        return f"k.{family}:{self.rand.randrange(top + 1) if self.rand.random() < 0.2 else top + self.rand.randrange(among)}"

    def with_deadline(self, member):
        if self.rand.random() < 0.3:
            member["notAfter"] = wire.iso(int(time.time() * 1000) + self.rand.choice([-1000, 1, 3, 6, 12, 50, 1000, 5000]))
        return member

    def movement(self):
        r, family = self.rand, self.rand.choice(["card", "card", "floor", "stock"])
        tags = [self.recent(family, 0.2, 2) for _ in range(r.choice([1, 1, 1, 2, 3]))]
        limits = [{"taken": q(tags[0], "Loaded"), "returned": q(tags[0], "Charged"), "atMost": 900, "sum": True}] * (family == "stock")
        member = self.load.member([(r.choice(["Loaded", "Charged", "Charged"]), [tag, "k.vault"]) for tag in tags], [], limits)
        for event, tag in zip(member["events"], tags):
            event["amounts"] = {"k.vault": LARGEST_AMOUNT}  # under no rule, so its sum outgrows 64 bits
            if limits or r.random() < 0.96:
                event["amounts"][tag] = r.choice([0, 100, 300, 600, r.randrange(600)])
        return self.with_deadline(member)

    async def card(self):
        members = [self.movement() for _ in range(self.rand.choice([1, 1, 1, 1, 3]))]
        await self.load.submit(self.load.request(members, [] if len(members) > 1 else None))

    async def fill_the_vault(self):
        member = self.load.member([("Charged", ["k.vault"])] * 1000, [])
        for event in member["events"]:
            event["amounts"] = {"k.vault": LARGEST_AMOUNT}
        await self.load.insist(self.load.request([member]))

    async def sums(self):
        r, load = self.rand, self.load
        before, mode = r.randint(2, load.seen + 2), load.mode()
        await load.read(r.choice(load.nodes), [
            {"query": q(self.recent(r.choice(["card", "floor", "stock"]), 0.2, 2), r.choice(["Loaded", "Charged", None])), "sum": True},
            {"query": q("k.vault", r.choice(["Charged", None])), "after": 0 if mode == "any" else r.randrange(before - 1), "before": before, "sum": True}], mode)

    async def hold(self):
        r, load, seat = self.rand, self.load, self.recent("hold", 20, 30)
        member, delay = load.member([("Reserved", [seat])], []), r.choice([1, 30, 100, 300, 1000, 3000, 20000])
        member["followUp"] = follow_up(member["key"], delay, [("Expired", [seat]), ("Lapsed", [])][:r.choice([1, 2])], q(seat) if r.random() < 0.8 else None)
        t0 = now()
        await load.submit(request := load.request([member]))
        held = request.get("final", [{}])[0]
        if held.get("o") == "ok" and r.random() < 0.7:
            load.spawn(self.pay(seat, held["last"], t0 + delay / 1000 + r.choice([-0.5, -0.02, -0.005, 0, 0.003, 0.01]),
                                "Paid" if "unless" in member["followUp"] else "Expired"))

    async def pay(self, seat, held_at, when, kind):
        """A payment races the expiry. So does a release, after which the rule must decline a follow-up that has no `unless`."""
        while self.load.running and now() < when:
            await asyncio.sleep(min(1, when - now()))
        member = self.load.member([(kind, [seat])], [{"query": q(seat), "after": held_at}])
        await self.load.submit(self.load.request([self.with_deadline(member)]))

    def some_of_an_append(self):
        return self.rand.choice([{}, ORDERS["query"], q("k.vault", "Charged"), q(MINE, "Expired"), q(MINE, "Sold")])

    async def whole_read(self):
        r, load = self.rand, self.load
        before = r.choice([load.seen + 2, r.randint(2, load.seen + 2)])
        asked = {"query": self.some_of_an_append(), "after": max(0, before - r.choice([5, 50, 500])), "before": before, "limit": 7, "backwards": r.random() < 0.5}
        status, answer, call = await load.call(r.choice(load.nodes), "read", {"queries": [asked], "wholeAppends": True})
        if status == 200:
            result = answer["results"][0]
            load.note("read", mode="fresh", qs=[asked], head=answer["head"], res=[{"ev": short(result["events"]), "cut": result["truncated"]}], **call)
            load.note("whole", q=asked["query"], ev=ends(result["events"]), **call)
        else:
            load.note("read", mode="fresh", err=answer.get("message"), **call)

    async def whole_subscription(self):
        load, query = self.load, self.some_of_an_append()
        node, after = self.rand.choice(load.nodes), max(0, load.seen - self.rand.randrange(50))
        async with contextlib.aclosing(load.grpc[node].subscribe(query, after, 0.3)) as deliveries:
            async for events, _ in deliveries:
                if events:
                    load.note("whole", n=node, q=query, ev=ends(events))

    async def order(self):
        r = self.rand
        events = [(r.choice(["Ordered", "Ordered", "Noted"]), sorted({self.recent("buyer", 0.5, 4) for _ in range(r.choice([0, 1, 1, 1, 2]))})
                   + [POISON] * (r.random() < 0.03)) for _ in range(r.choice([1, 1, 2, 3]))]
        await self.load.submit(self.load.request([self.load.member(events, [])]))

    async def tell(self, name, verb, message):
        _, answer, call = await self.load.ask(self.load.pick(), f"/v1/consumers/{name}/{verb}", {"receipts": [message["receipt"]]})
        self.load.note("told", name=name, verb=verb, receipt=message["receipt"], stale=bool(answer.get("stale")), err=answer.get("message"), **call)

    def ticket(self, message):
        member = self.load.member([("Issued", [f"k.for:{message['events'][0]['position']}"])], [], key=str(uuid.uuid4()))
        return self.load.request([{**member, "ack": {"consumer": "tickets", "receipt": message["receipt"]}}])

    async def handle(self, name, message, sloppy):
        """A sloppy worker may die, wake too late, use a receipt that it gave back, or use one twice."""
        style = self.rand.random() if sloppy else 1
        if name != "tickets" and any(POISON in e["tags"] for e in message["events"]):
            await self.tell(name, "nack", message)
            return
        if style < 0.01:
            return
        if style < 0.03:
            await asyncio.sleep(self.rand.uniform(1.4, 2))
        elif style < 0.08:
            await self.tell(name, "nack", message)
        if name != "tickets":
            await self.tell(name, "ack", message)
        elif sloppy:
            await asyncio.gather(*(self.load.submit(self.ticket(message)) for _ in range(1 + (style > 0.9))))
        else:
            await self.load.settle([self.ticket(message)], 60)

    async def receive(self, name, sloppy=True):
        load = self.load
        status, answer, call = await load.ask(load.pick(), f"/v1/consumers/{name}/receive", {"max": self.rand.choice([1, 5, 50]), "waitMillis": 500})
        messages = answer.get("messages", [])
        load.note("receive", name=name, err=answer.get("message"), **call, messages=[
            {"receipt": m["receipt"], "attempt": m["attempt"], "ev": short(m["events"]), "writers": [e.get("writer") for e in m["events"]]} for m in messages])
        for message in messages:
            load.spawn(self.handle(name, message, sloppy))
        return status != 200 or bool(messages)

    async def as_till(self, route, body, streamed):
        node, t0 = self.load.pick(), now()
        if streamed:
            status, answer = await self.tills[node].call(route, body, DEADLINE, DEADLINE + GRACE)
        else:
            path = f"/v1/{route}{'&' if '?' in route else '?'}timeoutMillis={int(DEADLINE * 1000)}"
            status, answer = await self.load.http[node].call(path, body, DEADLINE + GRACE, token=self.till)
        return status, answer, {"n": node, "via": "grpc" if streamed else "http", "t0": t0, "t1": now(), "st": status}

    def till_member(self):
        member = self.load.member([("TillOpened", [tag := self.recent("till", 1, 3)])], [{"query": q(tag, "TillClosed"), "tolerate": 3}],
                                  key=f"till-{self.load.args.seed}-{next(self.load.ids)}")
        return {**member, "followUp": follow_up(member["key"], 200, [("TillClosed", [tag])], q(tag, "TillOpened"))}

    async def within_scope(self):
        """One send with the scoped token. Any resend has the admin's."""
        load = self.load
        request = load.request([self.till_member()])
        status, answer, call = await self.as_till("append", request["members"][0], self.rand.random() < 0.5)
        load.note("try", id=request["id"], res=[result := outcome(status, answer)], token="till", **call)
        if result["o"] == "unknown":
            load.open[request["id"]] = request
        if self.rand.random() < 0.5:
            await load.attempt(request, load.pick())

    async def beyond_scope(self):
        r, load, member = self.rand, self.load, self.till_member()
        other = r.choice([q(MINE), q(MINE, "Refund"), {"items": [{"types": ["Sold"]}, {"tags": [MINE]}]}, {"items": [{"types": ["Sold", "Refund"]}]}])
        calls = [("append", {**member, "events": [*member["events"], {**member["events"][0], "type": "Note"}]}),
                 ("append", {**member, "followUp": follow_up(member["key"], 1, [("Note", [])])}),
                 ("append", {**member, "followUp": {**member["followUp"], "unless": other}}),
                 ("append", {**member, "condition": [{"query": other, "after": load.seen, "tolerate": 10 ** 6}]}),
                 ("append", {**member, "limits": [{"taken": q(MINE, "TillOpened"), "returned": q("k.lane:0", "Refund"), "atMost": 10 ** 9}]}),
                 ("read", {"queries": [{"query": other, **r.choice([{"limit": 1}, {"count": True}, {"newest": True}])}]}),
                 ("read", {"queries": [{"query": q("k.vault", "Loaded"), "sum": True}]}),
                 ("consumers/mail/receive", {"max": 1})]
        for done in load.done[-1:]:
            if done["final"][0]["o"] == "ok" and done["members"][0]["events"][0]["type"] == "Note":
                calls += [("abandon", {"key": done["id"]}), (f"lookup?key={done['id']}", None)] * 2
        route, body = r.choice(calls)
        status, answer, call = await self.as_till(route, body, route.isalpha() and r.random() < 0.5)
        load.note("outside", route=route, body=body, res={"o": "served"} if status == 200 and "error" not in answer else outcome(status, answer), **call)

    async def begin(self):
        load = self.load
        for name, rule in RULES.items():
            await load.enact(name, 0, rule)
        for name, settings in CONSUMERS.items():
            while (await load.ask(load.pick(), f"/v1/consumers/{name}", settings, method="PUT"))[0] != 200:
                await asyncio.sleep(0.1)
        load.note("checkout", secured=bool(self.till))
        load.spawn(self.fill_the_vault())
        errands = [(self.card, 0.08), (self.hold, 0.15), (self.sums, 0.3), (self.whole_read, 0.3), (self.whole_subscription, 3), (self.order, 0.4)]
        errands += [(lambda name=name: self.receive(name), 0.02) for name in CONSUMERS]
        errands += [(self.within_scope, 0.5), (self.beyond_scope, 0.5)] * bool(self.till)
        for errand, think in errands * load.args.checkout:
            load.spawn(load.repeat(errand, think))

    async def drain(self, name, end):
        load, quiet, parked = self.load, now(), []
        while now() < min(end, quiet + 5):
            if await self.receive(name, sloppy=False):
                quiet = now()
        while now() < end + 30:
            status, answer, _ = await load.ask(load.pick(), f"/v1/consumers/{name}/parked?after={parked[-1]['position'] if parked else 0}")
            if status == 200 and not answer["parked"]:
                load.note("parked", name=name, parked=[[p["position"], p["attempts"]] for p in parked])
                return
            parked += answer.get("parked", [])

    async def finish(self):
        """Works off every message, and waits for every follow-up to end, so that the log stands still."""
        load, end = self.load, now() + DRAIN_WITHIN
        await asyncio.gather(*(self.drain(name, end) for name in CONSUMERS))
        while load.tasks:
            await asyncio.sleep(0.05)
        for node in load.nodes:
            while (counts := (await load.http[node].call("/v1/status"))[1].get("details", {}).get("followUps", {})).get("pending", 1) and now() < end:
                await asyncio.sleep(0.3)
            load.note("followUps", n=node, **{f: counts.get(f) for f in ("pending", "committed", "dropped", "declined")})
