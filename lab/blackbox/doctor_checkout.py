"""Forgeries for the complaints of check_checkout.py. They need a record of E1."""
import check_checkout
from checkout import later
from doctor import declined, first, ok, request_of
from wire import iso, millis


def rows(logs, test):
    """The same event in every node's log."""
    position = next(e[0] for e in next(iter(logs.values()))[500:] if test(e))
    return [log[position - 1] for log in logs.values()]


def member_of(records, row):
    key = row[3].split("#")[0]
    return next(m for r in records if r["k"] == "req" for m in r["members"] if key in (m["key"], later(m["key"])))


def expiry(e):
    return e[1] == "Expired" and later("") in e[3]


def deliveries(records, name):
    return [(r, m) for r in records if r["k"] == "receive" and r["name"] == name for m in r["messages"]]


def counted(r):
    return r["name"] == "mail" and r["verb"] == "ack" and r["st"] == 200 and not r["stale"]


def delivery_of(records, name, receipt):
    return next((r, m) for r, m in deliveries(records, name) if m["receipt"] == receipt)


def seen_too_soon(records, logs):
    """Its timestamps are as they should be, but its append was sent just before somebody saw it."""
    row = rows(logs, lambda e: expiry(e) and member_of(records, e)["followUp"]["afterMillis"] == 1000)[0]
    for t in records:
        if t["k"] == "try" and later(t["id"]) == row[3].split("#")[0]:
            t["t0"] = millis(row[4]) / 1000
    first(records, "read", lambda r: r["st"] == 200 and r["head"] >= row[0])["t1"] = millis(row[4]) / 1000


def card_overdrawn(records, logs):
    for e in rows(logs, lambda e: e[1] == "Charged" and e[2][1].startswith("k.card")):
        e[5][e[2][1]] += 10 ** 6


def amount_left_out(records, logs):
    for e in rows(logs, lambda e: e[1] == "Charged" and e[2][1].startswith("k.card")):
        del e[5][e[2][1]]


def card_declined_on_a_wrong_sum(records, logs):
    first(records, "try", lambda t: declined("balance")(t) and t["res"][0].get("rule") == "cards")["res"][0]["balance"] -= 1


def amount_overlooked(records, logs):
    t = first(records, "try", declined("missingAmount"))
    for event in request_of(records, t)["members"][0]["events"]:
        event["amounts"][t["res"][0]["tag"]] = 1


def sum_wraps_at_64_bits(records, logs):
    first(records, "read", lambda r: r.get("res", [{}])[-1].get("sum", 0) >= 2 ** 63)["res"][-1]["sum"] -= 2 ** 64


def committed_too_late(records, logs):
    row = rows(logs, lambda e: e[1] == "Paid")[0]
    member_of(records, row)["notAfter"] = iso(millis(row[4]) - 1)


def declined_in_time(records, logs):
    answer = first(records, "try", declined("notAfter"))["res"][0]
    answer["timestamp"] = answer["notAfter"]


def rule_before_deadline(records, logs):
    request_of(records, first(records, "try", declined("balance")))["members"][0]["notAfter"] = iso(1)


def expires_early(records, logs):
    row = rows(logs, expiry)[0]
    member = member_of(records, row)
    held = next(e for e in next(iter(logs.values())) if e[3].startswith(member["key"] + "#"))
    member["followUp"]["afterMillis"] = millis(row[4]) - millis(held[4]) + 1


def expires_twice(records, logs):
    for log, row in zip(logs.values(), rows(logs, expiry)):
        log.append([log[-1][0] + 1, *row[1:4], *log[-1][4:]])


def never_expires(records, logs):
    promised = member_of(records, rows(logs, lambda e: e[1] == "TillClosed")[0])["followUp"]
    request_of(records, first(records, "try", lambda t: ok(t) and "followUp" not in request_of(records, t)["members"][0]))["members"][0]["followUp"] = {
        "afterMillis": 1, "events": promised["events"]}


def expires_without_a_hold(records, logs):
    member = first(records, "req", lambda r: "followUp" in r["members"][0])["members"][0]
    records.append({"k": "req", "id": "unsent", "shared": None, "members": [{**member, "key": "unsent"}]})
    for row in rows(logs, expiry):
        row[3] = later("unsent") + "#0"


def paid_and_expired(records, logs):
    paid = rows(logs, lambda e: e[1] == "Paid")[0]
    for log in logs.values():
        held = next(e for e in log[paid[0] - 1::-1] if e[1] == "Reserved" and e[2] == paid[2])
        log.append([log[-1][0] + 1, "Expired", paid[2], later(held[3].split("#")[0]) + "#0", *log[-1][4:]])


def expiry_breaks_a_rule(records, logs):
    member_of(records, rows(logs, expiry)[0])["followUp"]["events"] *= 2


def follow_up_stays_pending(records, logs):
    said = first(records, "followUps", bool)
    said.update(pending=1, dropped=said["dropped"] - 1)


def append_ends_too_soon(records, logs):
    first(records, "whole", lambda r: r["ev"] and not r["ev"][-1][1])["ev"][-1][1] = True


def append_never_ends(records, logs):
    first(records, "whole", lambda r: r["ev"] and r["ev"][-1][1])["ev"][-1][1] = False


def message_is_skipped(records, logs):
    events = delivery_of(records, "mail", first(records, "told", counted)["receipt"])[1]["ev"]
    for r, _ in deliveries(records, "mail"):
        r["messages"] = [m for m in r["messages"] if m["ev"] != events]


def message_is_split(records, logs):
    next(m for _, m in deliveries(records, "mail") if len(m["ev"]) > 1)["ev"].pop()


def acknowledgement_is_lost(records, logs):
    told = first(records, "told", counted)
    r, m = delivery_of(records, "mail", told["receipt"])
    records.append({**r, "t0": told["t1"] + 1, "t1": told["t1"] + 2, "messages": [{**m, "receipt": "another"}]})


def message_overtakes(records, logs):
    log, seen = next(iter(logs.values())), {}
    for r, m in deliveries(records, "tickets"):
        position = m["ev"][0][0]
        if (tag := log[position - 1][2][-1]).startswith("k.buyer") and seen.setdefault(tag, (position, r))[0] < position:
            seen[tag][1]["messages"].append({**m, "receipt": "another"})
            return


def strict_lets_one_pass(records, logs):
    check_checkout.CONSUMERS["mail"]["strict"] = True


def ticket_issued_twice(records, logs):
    member_of(records, rows(logs, lambda e: e[1] == "Note")[0])["ack"] = member_of(records, rows(logs, lambda e: e[1] == "Issued")[0])["ack"]


def give_back_at_once(records, name, receipt):
    records.append({**delivery_of(records, name, receipt)[0], "k": "told", "verb": "nack", "receipt": receipt, "stale": False})


def stale_receipt_commits(records, logs):
    give_back_at_once(records, "tickets", member_of(records, rows(logs, lambda e: e[1] == "Issued")[0])["ack"]["receipt"])


def stale_receipt_acknowledges(records, logs):
    give_back_at_once(records, "mail", first(records, "told", counted)["receipt"])


def good_receipt_declined(records, logs):
    records[:] = [r for r in records if r["k"] != "status"]
    member = member_of(records, rows(logs, lambda e: e[1] == "Issued")[0])
    r, m = delivery_of(records, "tickets", member["ack"]["receipt"])
    r["messages"].append({**m, "receipt": "another"})
    records += [{"k": "req", "id": "good", "shared": None, "members": [{**member, "key": "good", "ack": {**member["ack"], "receipt": "another"}}]},
                {**r, "k": "try", "id": "good", "t1": r["t0"] + 1, "res": [{"o": "declined", "staleReceipt": True, "dup": False, "position": m["ev"][0][0]}]}]


def receipt_given_twice(records, logs):
    (_, one), (_, other) = deliveries(records, "mail")[:2]
    other["receipt"] = one["receipt"]


def parked_too_soon(records, logs):
    for r in records:
        if r["k"] == "parked" and r["name"] == "mail":
            r["parked"][0][1] = 1


def restore_forgets_a_parked_message(records, logs):
    next(r for r in reversed(records) if r["k"] == "parked" and r["name"] == "mail")["parked"].pop()


def query_is_narrowed(records, logs):
    first(records, "outside", lambda r: r["route"] == "read")["res"] = {"o": "served"}


def follow_up_has_another_writer(records, logs):
    for row in rows(logs, lambda e: e[1] == "TillClosed" and e[6] == "till"):
        row[6] = "admin"


def reader_gets_no_writer(records, logs):
    first(records, "whole", lambda r: r["ev"])["ev"][0][2] = None


def small_replica_leaves_out_an_old_event(records, logs):
    first(records, "read", lambda r: r["n"][0] == "r" and r["st"] == 200 and 0 < (r["res"][-1].get("ev") or [[0]])[0][0] < r["head"] / 4)["res"][-1]["ev"].pop(0)


FORGERIES = {
    card_overdrawn: "P178", card_declined_on_a_wrong_sum: "P30 false", amount_left_out: "P179 an event", amount_overlooked: "P179 declined",
    sum_wraps_at_64_bits: "P180", expires_early: "P181", seen_too_soon: "P196",
    expires_twice: "P182 a follow-up fired", never_expires: "P182 a follow-up is lost",
    expires_without_a_hold: "P182 a follow-up without", follow_up_stays_pending: "P182 the status", paid_and_expired: "P183 a follow-up fired",
    expiry_breaks_a_rule: "P183 a follow-up broke", committed_too_late: "P184 committed", declined_in_time: "P184 declined",
    rule_before_deadline: "P184 the deadline", append_ends_too_soon: "P185", append_never_ends: "P185", message_is_skipped: "P186 a message was",
    message_is_split: "P186 a message is", acknowledgement_is_lost: "P186 delivered", message_overtakes: "P187", strict_lets_one_pass: "P187",
    ticket_issued_twice: "P188", stale_receipt_commits: "P189 an append", stale_receipt_acknowledges: "P189 an ack", good_receipt_declined: "P189 a good",
    receipt_given_twice: "P189 one", parked_too_soon: "P190 parked", restore_forgets_a_parked_message: "P190 no list", query_is_narrowed: "P191",
    follow_up_has_another_writer: "P192 wrong", reader_gets_no_writer: "P192 a reader", small_replica_leaves_out_an_old_event: "P15 read"}
