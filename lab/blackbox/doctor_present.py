"""Forgeries for the complaints of present.py. Any record will do that was made with gRPC."""
import wire
from doctor import first


def listed(records: list) -> dict:
    return first(records, "balances", lambda r: len(r.get("rows", ())) > 2 and r["mode"] == "fresh" and r["rows"][0][3])


def timed(records: list, kind: str) -> dict:
    return first(records, "timed", lambda r: r["st"] == 200 and "since" in r["qs"][0] and r["res"][0].get(kind))


def tag_left_out(records: list, logs: dict) -> None:
    listed(records)["rows"].pop()


def balance_is_off(records: list, logs: dict) -> None:
    listed(records)["rows"][0][1] += 1


def newest_is_older(records: list, logs: dict) -> None:
    listed(records)["rows"][0][3] -= 1


def tags_out_of_order(records: list, logs: dict) -> None:
    listed(records)["rows"].reverse()


def shared_head_is_stale(records: list, logs: dict) -> None:
    r = listed(records)
    records.append({**r, "t0": r["t0"] + 999, "t1": r["t1"] + 999})


def resumed_with_a_repeat(records: list, logs: dict) -> None:
    r = first(records, "balances", lambda r: r.get("resumed", {}).get("rows") and r["resumed"]["after"])
    r["resumed"]["rows"] = r["rows"]


def resumed_at_another_head(records: list, logs: dict) -> None:
    first(records, "balances", lambda r: "head" in r.get("resumed", {}))["resumed"]["head"] += 1


def standing_rule_unknown(records: list, logs: dict) -> None:
    first(records, "balances", lambda r: r["asked"]["rule"] == "one-a-seat" and r["mode"] == "fresh" and r["st"] == 200)["st"] = 400


def start_left_out(records: list, logs: dict) -> None:
    """The read gives what it should have given, had its range begun a millisecond earlier."""
    stamps = {e[0]: e[4] for e in next(iter(logs.values()))}
    r = first(records, "timed", lambda r: r["st"] == 200 and any(stamps[p] == r["qs"][0].get("since") for p, _ in r["res"][0].get("ev", ())))
    r["qs"][0]["since"] = wire.iso(wire.millis(r["qs"][0]["since"]) + 1)


def end_included(records: list, logs: dict) -> None:
    stamps = {e[0]: e[4] for e in next(iter(logs.values()))}
    r = timed(records, "ev")
    r["qs"][0]["until"] = stamps[max(r["res"][0]["ev"])[0]]


def count_is_off(records: list, logs: dict) -> None:
    timed(records, "count")["res"][0]["count"] += 1


def time_is_refused(records: list, logs: dict) -> None:
    timed(records, "count")["st"] = 400


def append_has_two_times(records: list, logs: dict) -> None:
    position = first(records, "try", lambda t: t["res"][0].get("last", 0) > t["res"][0].get("first", 0))["res"][0]["last"]
    for log in logs.values():
        event = next(e for e in log if e[0] == position)
        event[4] = wire.iso(wire.millis(event[4]) + 1)


def subscriber_begins_late(records: list, logs: dict) -> None:
    first(records, "timedSub", lambda s: s.get("ev"))["ev"].pop(0)


def subscriber_begins_early(records: list, logs: dict) -> None:
    first(records, "timedSub", lambda s: s.get("ev"))["since"] += 10 ** 8


FORGERIES = {tag_left_out: "P211", balance_is_off: "P211", newest_is_older: "P211", tags_out_of_order: "P211", shared_head_is_stale: "P6 stale",
             resumed_with_a_repeat: "P212", resumed_at_another_head: "P212", standing_rule_unknown: "P213", start_left_out: "P214 a read by time differs",
             end_included: "P214 a read by time differs", count_is_off: "P214 a read by time differs", time_is_refused: "P214 a read by time was",
             append_has_two_times: "P215", subscriber_begins_late: "P216", subscriber_begins_early: "P216"}
