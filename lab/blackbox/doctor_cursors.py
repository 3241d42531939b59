"""Forgeries for the complaints of cursors.py. They need a record with a fork, such as one of M3."""
from doctor import first


def kept(r: dict) -> bool:
    return r["st"] == 200 and "of" in r and len(r["ev"]) == 2


def cursor_used_twice(records: list, logs: dict) -> None:
    pairs = first(records, "cursor", kept)["pairs"]
    pairs[1][1] = pairs[0][1]


def kept_cursor_refused(records: list, logs: dict) -> None:
    first(records, "cursor", lambda r: kept(r) and r["of"] != r["history"]).update(st=422, why="other_history", ev=[], pairs=[])


def read_skips_an_event(records: list, logs: dict) -> None:
    first(records, "cursor", kept)["ev"].pop(0)


def lost_cursor_reads(records: list, logs: dict) -> None:
    latest = next(r["history"] for r in records if r["k"] == "dumped")
    first(records, "cursor", lambda r: r.get("lost") and r["st"] == 422).update(st=200, history=latest, head=0)


def lost_cursor_guards(records: list, logs: dict) -> None:
    first(records, "lostGuard", lambda r: r["st"] == 422)["st"] = 200


def present_history_refused(records: list, logs: dict) -> None:
    last = next(r for r in records if r["k"] == "dumped")
    records.append({"k": "fenced", "n": last["n"], "t": float("inf"), "history": last["history"]})


FORGERIES = {cursor_used_twice: "P197", kept_cursor_refused: "P198 a kept", read_skips_an_event: "P198 a read",
             lost_cursor_reads: "P199", lost_cursor_guards: "P199", present_history_refused: "P200"}
