"""Forgeries for the complaints of check_picks.py and sickness.py. Use a record of V1."""
from collections.abc import Callable

from doctor import first, later, ok, request_of
from picks import LONE, SEAT, STANDING


def pick(records: list, test: Callable[[dict, dict], object]) -> tuple[dict, dict]:
    """A pick, and one of its sends."""
    members = {r["id"]: r["members"][0] for r in records if r["k"] == "req" and "pick" in r["members"][0]}
    t = first(records, "try", lambda t: t["id"] in members and test(members[t["id"]], t))
    return members[t["id"]], t


def committed(records: list, pool: str, count: int) -> tuple[dict, dict]:
    return pick(records, lambda m, t: ok(t) and m["pick"] == {"pools": [pool], "count": count} and "followUp" not in m)


def none_fits(records: list) -> tuple[dict, dict]:
    return pick(records, lambda m, t: t["res"][0].get("noneFits") and not t["res"][0]["dup"] and not t.get("marked") and m["pick"]["pools"] == [STANDING])


def reseat(records: list, logs: dict, t: dict, seat: str) -> None:
    """The log and every answer agree that the pick's first seat was another."""
    old, position = t["res"][0]["picked"][0], t["res"][0]["first"]
    for log in logs.values():
        event = next(e for e in log if e[0] == position)
        event[2] = sorted(seat if tag == old else tag for tag in event[2])
    for r in records:
        if r["k"] == "try" and r["id"] == t["id"] and "picked" in r["res"][0]:
            r["res"][0]["picked"][0] = seat


def seat_picked_twice(records: list, logs: dict) -> None:
    _, t = committed(records, STANDING, 1)
    log = next(iter(logs.values()))
    newest = {tag: e[1] for e in log if e[0] < t["res"][0]["first"] for tag in e[2] if tag.startswith(SEAT)}
    reseat(records, logs, t, next(tag for tag, kind in newest.items() if kind == "Held"))


def seats_apart(records: list, logs: dict) -> None:
    reseat(records, logs, committed(records, LONE, 2)[1], f"{SEAT}1084")


def seat_of_another_pool(records: list, logs: dict) -> None:
    reseat(records, logs, committed(records, STANDING, 1)[1], f"{SEAT}1084")


def pool_was_removed(records: list, logs: dict) -> None:
    _, t = committed(records, STANDING, 1)
    change = first(records, "pool", lambda r: r["name"] == STANDING and r["st"] == 200)
    records.append({**change, "v": 1, "rows": None, "t0": t["t0"], "t1": t["t1"], "position": t["res"][0]["first"] - 1})


def worse_seat(records: list, logs: dict) -> None:
    for r in [r for r in records if r["k"] == "req" and r["members"][0].get("pick") == {"pools": [LONE], "count": 1}][:20]:
        for t in [t for t in records if t["k"] == "try" and t["id"] == r["id"] and ok(t)]:
            reseat(records, logs, t, f"{SEAT}1084")


def resend_gets_other_seats(records: list, logs: dict) -> None:
    pick(records, lambda m, t: t["res"][0]["o"] == "ok" and t["res"][0]["dup"])[1]["res"][0]["picked"][0] += "0"


def resend_gets_no_seats(records: list, logs: dict) -> None:
    del pick(records, lambda m, t: t["res"][0]["o"] == "ok" and t["res"][0]["dup"])[1]["res"][0]["picked"]


def a_seat_short(records: list, logs: dict) -> None:
    committed(records, STANDING, 2)[0]["pick"]["count"] = 3


def none_fits_falsely(records: list, logs: dict) -> None:
    none_fits(records)[0]["pick"].update(pools=[LONE], count=1)


def none_fitted_earlier(records: list, logs: dict) -> None:
    none_fits(records)[1]["res"][0]["position"] = 1


def none_fits_and_it_commits(records: list, logs: dict) -> None:
    _, t = committed(records, STANDING, 1)
    records.append(later(t, res=[{"o": "declined", "noneFits": True, "position": t["res"][0]["first"] - 1, "dup": False}]))


def none_fits_leaves_the_key_open(records: list, logs: dict) -> None:
    _, t = none_fits(records)
    records.append(later(t, res=[{**t["res"][0], "position": t["res"][0]["position"] + 1}]))


def standing_pool_unknown(records: list, logs: dict) -> None:
    said = none_fits(records)[1]["res"][0]
    del said["noneFits"]
    said.update(pool=STANDING, problem="unknown_pool")


def other_count_passes(records: list, logs: dict) -> None:
    r = first(records, "reuse", lambda r: r["res"].get("kind") == "key_reused" and "pick" in request_of(records, {"id": r["key"]})["members"][0])
    r["res"] = {"o": "ok", "first": 1, "last": 1, "dup": True}


def release_frees_another_seat(records: list, logs: dict) -> None:
    for log in logs.values():
        event = next(e for e in log if "~later" in e[3] and any(tag.startswith(SEAT) for tag in e[2]))
        event[2] = [tag + "0" if tag.startswith(SEAT) else tag for tag in event[2]]


def old_change_applied_again(records: list, logs: dict) -> None:
    r = first(records, "pool", lambda r: r["st"] == 200)
    records.append(later(r, position=r["position"] + 5))


def stale_pool(records: list, logs: dict) -> None:
    records.append(later(first(records, "poolRead", lambda r: r["rows"])))


def opinions(records: list, kind: str, test: Callable[[dict], object]) -> tuple[dict, list[dict]]:
    m = first(records, kind, test)
    return m, [o for o in records if o["k"] == "opinion" and m["t0"] < o["t"] <= m["t"]]


def sick_leader_stays(records: list, logs: dict) -> None:
    m, heard = opinions(records, "sick", lambda m: m["n"] == m["leader"])
    for o in heard:
        o["leader"] = m["n"] if o["t"] < m["t0"] + 6 else o["leader"]


def sick_follower_unnamed(records: list, logs: dict) -> None:
    for o in opinions(records, "sick", lambda m: m["n"] != m["leader"])[1]:
        o["slow"] = []


def healthy_leader_goes(records: list, logs: dict) -> None:
    opinions(records, "well", lambda m: True)[1][-1]["term"] += 1


FORGERIES = {seat_picked_twice: "P1-P3", seats_apart: "P228", seat_of_another_pool: "P228", pool_was_removed: "P228", worse_seat: "P232",
             resend_gets_other_seats: "P229", resend_gets_no_seats: "P229", a_seat_short: "P17 applied", none_fits_falsely: "P230",
             none_fitted_earlier: "P30 the log", none_fits_and_it_commits: "P32 declined, yet", none_fits_leaves_the_key_open: "P32 declined anew",
             standing_pool_unknown: "P231", other_count_passes: "P17 a key was taken", release_frees_another_seat: "P182",
             old_change_applied_again: "P233", stale_pool: "P234"}
OF_SICKNESS = {sick_leader_stays: "P227", sick_follower_unnamed: "P227", healthy_leader_goes: "P227"}
