"""Holds what checkout.py recorded against the promises from P178 on. `c` is what check.py has made of the record and the log."""
import bisect
import collections
import itertools
import math

from checkout import CONSUMERS, ORDERS, RULES, later
from load import digest
from wire import millis

CLOCKS_DIFFER = 50  # milliseconds between the recorder's clock and the nodes', on one machine
CALM = 3  # seconds around a receipt's life in which no node's status changed


def appends(c):
    """Each append, its positions if it has any, and its sends with their answers."""
    for request in c.by["req"]:
        for i, member in enumerate(request["members"]):
            yield member, c.placed.get(member["key"]), [(t, t["res"][i]) for t in c.tries[request["id"]]]


def causes(answers):
    """The sends that can have committed an append."""
    return [t for t, r in answers if r["o"] == "ok" and not r["dup"]] or [t for t, r in answers if r["o"] == "unknown"]


def time_at(c, position):
    return millis(c.at[position][4]) if position in c.at else math.inf if position else 0


def amounts(c, facts):
    balances = collections.Counter()
    for _, events in itertools.groupby(c.log, lambda e: e[3].split("#")[0]):  # a balance counts an append as a whole
        moved = {}
        for position, kind, tags, _, _, given, _ in events:
            for tag in (tag for tag in tags if tag.startswith(("k.card:", "k.floor:"))):
                if tag not in (given or {}):
                    c.bad("P179 an event lacks the amount that a rule needs", position, tag)
                balances[tag] += (given or {}).get(tag, 0) * (1 if kind == "Loaded" else -1)
                moved[tag] = position
        for tag, position in moved.items():
            if not 0 <= balances[tag] <= RULES["cards" if tag.startswith("k.card:") else "floors"].get("atMost", math.inf):
                c.bad("P178 overdrawn", tag, position, balances[tag])
    for member, _, answers in appends(c):
        for t, r in answers:
            facts["overdraftsDeclined"] += r.get("rule") == "cards" and not r["dup"] and not r.get("missingAmount")
            if r.get("missingAmount") and not (r["tag"].startswith(RULES[r["rule"]]["tagPrefix"]) and any(
                    r["tag"] in e["tags"] and r["tag"] not in e.get("amounts", {}) for e in member["events"])):
                c.bad("P179 declined for an amount that it has", member, t)


def stepped(c, before=math.inf):
    """The most milliseconds by which the schedule had set a clock ahead. Only W1 sets any."""
    return 1000 * max((m["ahead"] for m in c.by["stepped"] if m["t"] < before), default=0)


def deadlines(c, facts):
    for member, positions, answers in appends(c):
        deadline = millis(member["notAfter"]) if "notAfter" in member else math.inf
        if positions and "notAfter" in member:
            facts["inTime"] += 1
            if time_at(c, positions[-1]) > deadline:
                c.bad("P184 committed after its deadline", member, c.at[positions[-1]])
        for t, r in answers:
            if "notAfter" in r:
                facts["tooLate"] += not r["dup"]
                said, latest = millis(r["timestamp"]), t["t1"] * 1000 + CLOCKS_DIFFER + stepped(c, t["t1"])
                if millis(r["notAfter"]) != deadline or not deadline < said <= latest or said < time_at(c, r["position"]):
                    c.bad("P184 declined before its deadline", member, t)
            elif "notAfter" in member and "balance" in r and time_at(c, r["position"]) > deadline:
                c.bad("P184 the deadline should have answered", member, t)


def may_be_declined(c, promised, held_at, due):
    """Whether the rule forbade these events at some position since they fell due."""
    since = max(held_at, bisect.bisect_left(c.log, due, key=lambda e: millis(e[4])))
    tags = [{"tags": [tag]} for e in promised["events"] for tag in e["tags"] if tag.startswith("k.hold:")]
    return bool(tags) and not all(c.passes(RULES["one-a-hold"], promised["events"], p) for p in [since, *c.matching({"items": tags}, since, c.end)])


def ends_of_follow_ups(c, facts):
    ended = collections.Counter(pending=0, committed=0, dropped=0, declined=0)
    for member, positions, answers in appends(c):
        if not (promised := member.get("followUp")):
            continue
        fired = c.placed.get(later(member["key"]))
        if not positions:
            if fired:
                c.bad("P182 a follow-up without its append", member, fired)
            continue
        due = time_at(c, positions[-1]) + (0 if stepped(c) else promised["afterMillis"])  # with wrong clocks, only P196 can judge the delay
        cancelled = c.matching(promised["unless"], positions[-1], fired[0] - 1 if fired else c.end) if "unless" in promised else []
        if not fired:
            ended["dropped" if cancelled else "declined"] += 1
            facts["closeRaces"] += bool(cancelled) and abs(time_at(c, cancelled[0]) - due) <= 20
            if not cancelled and not may_be_declined(c, promised, positions[-1], due):
                c.bad("P182 a follow-up is lost", member, positions)
            continue
        ended["committed"] += 1
        if fired != list(range(fired[0], fired[-1] + 1)) or [c.hashes[p] for p in fired] != [digest(e) for e in promised["events"]]:
            c.bad("P182 a follow-up fired twice, in part or changed", member, fired)
        if time_at(c, fired[0]) < due or fired[0] < positions[-1]:
            c.bad("P181 a follow-up is early", member, c.at[positions[-1]], c.at[fired[0]])
        sent = min((t["t0"] for t in causes(answers)), default=0)
        if c.seen.before(sent + promised["afterMillis"] / 1000) >= fired[0]:
            c.bad("P196 a follow-up was seen before its delay had passed", member, fired, sent)
        if cancelled:
            c.bad("P183 a follow-up fired although `unless` had matched", member, cancelled, fired)
        if not c.passes(RULES["one-a-hold"], promised["events"], fired[0] - 1):
            c.bad("P183 a follow-up broke a rule", member, fired)
    return ended


def follow_ups(c, facts):
    ended = ends_of_follow_ups(c, facts)
    for said in c.by["followUps"] or [{}]:
        if any(said.get(end) != n for end, n in ended.items()):
            c.bad("P182 the status miscounts follow-ups", dict(ended), said)
    facts.update(expired=ended["committed"], expiriesDropped=ended["dropped"], expiriesDeclined=ended["declined"])


def whole_appends(c, facts):
    for r in c.by["whole"]:
        for position, last, writer in r["ev"]:
            facts["appendContinues"] += not last
            if position not in c.at or last == bool(c.count(r["q"], position, c.placed[c.at[position][3].split("#")[0]][-1])):
                c.bad("P185 wrong end of an append", position, r)
            elif writer != c.at[position][6]:
                c.bad("P192 a reader is told another writer", position, r)


def scopes(c, facts):
    for r in c.by["outside"]:
        facts["forbidden"] += r["res"].get("kind") == "forbidden"
        if r["res"]["o"] not in ("refused", "unknown") and r["res"].get("kind") != "forbidden":
            c.bad("P191 a call beyond its token's scope was not forbidden", r)
    usual = "admin" if c.by["checkout"][0]["secured"] else None
    for member, positions, answers in appends(c):
        if positions:
            writers = {c.at[p][6] for p in positions + c.placed.get(later(member["key"]), [])}
            facts["scopedWrites"] += writers == {"till"}
            if len(writers) > 1 or not writers <= {t.get("token", usual) for t in causes(answers)}:
                c.bad("P192 wrong writer", member["key"], list(writers), answers[:4])


class Consumer:
    """A message goes by the position of its first event."""

    def __init__(self, c, name):
        self.c, self.name, self.settings = c, name, CONSUMERS[name]
        of_key = collections.defaultdict(list)
        for position in c.matching(ORDERS["query"], 0, c.end):
            of_key[c.at[position][3].split("#")[0]].append(position)
        self.messages = {positions[0]: positions for positions in of_key.values()}
        self.deliveries, self.receipts = collections.defaultdict(list), {}
        for r in c.by["receive"]:
            for m in r["messages"] if r["name"] == name else ():
                delivery = {**m, "message": m["ev"][0][0], "t0": r["t0"], "t1": r["t1"], "n": r["n"], "told": []}
                self.deliveries[delivery["message"]].append(delivery)
                if self.receipts.setdefault(m["receipt"], delivery) is not delivery:
                    c.bad("P189 one receipt for two deliveries", delivery, self.receipts[m["receipt"]])
        self.offered, self.confirmed = {}, {}  # when an acknowledgement that may count was first sent, and when one was known to count
        for r in c.by["told"]:
            if r["name"] == name and (delivery := self.receipts.get(r["receipt"])):
                delivery["told"].append(r)
                if r["verb"] == "ack" and not r["stale"] and r["st"] != -1:
                    self.acknowledged(delivery["message"], r["t0"], r["t1"] if r["st"] == 200 else math.inf)
        lists = [r["parked"] for r in c.by["parked"] if r["name"] == name]
        if not lists or any(other != lists[0] for other in lists):
            c.bad("P190 no list of parked messages, or another after a restore", name)
        self.parked = dict(lists[0]) if lists else {}

    def acknowledged(self, message, sent, answered):
        self.offered[message] = min(sent, self.offered.get(message, math.inf))
        self.confirmed[message] = min(answered, self.confirmed.get(message, math.inf))

    def has_ended(self, delivery, before):
        return (any(r["st"] == 200 and r["t1"] < before for r in delivery["told"])
                or any(delivery["t1"] < d["t0"] and d["t1"] < before for d in self.deliveries[delivery["message"]]))

    def judge_appends(self, facts):
        """Gives where each message's ticket is in the log."""
        c, issued, changes = self.c, {}, sorted(s["t"] for s in self.c.by["status"])
        mine = [a for a in appends(c) if a[0].get("ack", {}).get("consumer") == self.name and a[0]["ack"]["receipt"] in self.receipts]
        uses = collections.Counter(member["ack"]["receipt"] for member, _, _ in mine)
        for member, positions, answers in mine:
            delivery = self.receipts[member["ack"]["receipt"]]
            if positions:
                sent = min((t["t0"] for t in causes(answers)), default=0)
                self.acknowledged(delivery["message"], sent, min((t["t1"] for t, r in answers if r["o"] == "ok"), default=math.inf))
                if issued.setdefault(delivery["message"], positions[0]) != positions[0]:
                    c.bad("P188 a message was worked off twice", delivery, issued[delivery["message"]], positions)
                if self.has_ended(delivery, sent):
                    c.bad("P189 an append committed with a receipt that had ended", member, self.deliveries[delivery["message"]])
            for t, r in answers:
                if "staleReceipt" in r and not r["dup"]:
                    facts["staleReceipts"] += 1
                    calm = bisect.bisect(changes, delivery["t0"] - CALM) == bisect.bisect(changes, t["t1"] + CALM) and t["t1"] + CALM < c.by["end"][0]["t"]
                    if calm and uses[delivery["receipt"]] == 1 and not delivery["told"] and t["t1"] - delivery["t0"] < ORDERS["ackWithinMillis"] / 1000:
                        c.bad("P189 a good receipt was called stale", delivery, t)
        facts["tickets"] += len(issued)
        return issued

    def judge_deliveries(self, facts):
        c = self.c
        for message, deliveries in self.deliveries.items():
            positions = self.messages.get(message, [])
            facts["redeliveries"] += max(0, len(deliveries) - 1)
            for d in deliveries:
                if d["ev"] != [[p, c.hashes[p]] for p in positions] or d["writers"] != [c.at[p][6] for p in positions]:
                    c.bad("P186 a message is not one append's matching events", self.name, positions, d)
                if d["t0"] > self.confirmed.get(message, math.inf):
                    c.bad("P186 delivered after it was acknowledged", self.name, self.confirmed[message], deliveries)
                if any(r["verb"] == "ack" and r["st"] == 200 and not r["stale"] and self.has_ended(d, r["t0"]) for r in d["told"]):
                    c.bad("P189 an acknowledgement counted with a receipt that had ended", self.name, deliveries)
        for message, attempts in self.parked.items():
            if message not in self.messages or attempts < self.settings["maxAttempts"] or self.confirmed.get(message, math.inf) < math.inf:
                c.bad("P190 parked without cause", self.name, message, attempts, self.deliveries[message])
        facts["parked"] += len(self.parked)

    def judge_order(self, issued):
        c, latest, held_up, strict = self.c, {}, set(), self.settings.get("strict")
        for message, positions in self.messages.items():
            keys = {tag for p in positions for tag in c.at[p][2] if tag.startswith(ORDERS["orderBy"])}
            earlier = {latest[key] for key in keys if key in latest}
            latest.update(dict.fromkeys(keys if strict or message not in self.parked else (), message))
            first = min((d["t1"] for d in self.deliveries[message]), default=math.inf)
            for other in earlier:
                if first < (math.inf if other in self.parked else self.offered.get(other, math.inf)) or issued.get(message, math.inf) < issued.get(other, 0):
                    c.bad("P187 a message passed an earlier one on its key", self.name, self.deliveries[message], other, self.deliveries[other])
                if other in self.parked or other in held_up:
                    held_up.add(message)
            if message not in self.offered and message not in self.parked and message not in held_up:
                c.bad("P186 a message was skipped", self.name, message, self.deliveries[message])


def consumers(c, facts):
    for r in c.by["receive"] + c.by["told"]:
        if r["st"] > 0 and r["st"] not in (200, 503, 504):
            c.bad("P42 a good call of a worker was called invalid", r)
    for name in CONSUMERS:
        consumer = Consumer(c, name)
        issued = consumer.judge_appends(facts)
        consumer.judge_deliveries(facts)
        consumer.judge_order(issued)


def judge(c):
    facts = collections.Counter()
    for part in (amounts, deadlines, follow_ups, whole_appends, scopes, consumers):
        part(c, facts)
    c.by["facts"].append(facts)
