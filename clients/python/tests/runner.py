"""Lets the shared scenarios drive this client; see clients/README.md. Usage: runner.py blocking|asyncio"""

import asyncio
import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import kestrel_client as k

Json = dict[str, Any]
output_lock = threading.Lock()


def reply(command: Json, answer: Json) -> None:
    with output_lock:
        print(json.dumps({"id": command["id"], **answer}), flush=True)


def names(listed: list[str]) -> str | list[str]:
    return listed[0] if len(listed) == 1 else listed


def query(json: Json) -> k.Query:
    return k.Query(k.QueryItem(names(item["types"]), names(item["tags"])) for item in json["items"])


def limit(json: Json) -> k.Limit:
    returned = query(json["returned"]) if "returned" in json else None
    return k.Limit(query(json["taken"]), returned, at_most=json["atMost"], sum=json["sum"])


def times(c: Json) -> dict[str, Any]:
    given = (name for name in ("since", "until") if f"{name}Millis" in c)
    return {name: datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=c[f"{name}Millis"]) for name in given}


def release(c: Json) -> k.FollowUp | None:
    if "releaseAfterMillis" not in c:
        return None
    after = timedelta(milliseconds=c["releaseAfterMillis"])
    return k.FollowUp(k.Event("SeatReleased", [c["seat"]]), after=after, unless=k.Query.of(tags=c["seat"]))


def call(client: k.Client | k.AsyncClient, c: Json) -> Any:
    """Returns the result, or for an `AsyncClient` a coroutine."""
    key, timeout = c.get("key"), c["timeoutMillis"] / 1000
    match c["op"]:
        case "append":
            events = [
                k.Event(
                    e["type"],
                    e["tags"],
                    e["data"],
                    metadata=c.get("metadata"),
                    amounts=e["amounts"],
                    per_picked=e.get("perPicked", False),
                )
                for e in c["events"]
            ]
            deadline = datetime.fromtimestamp(c["notAfterMillis"] / 1000, UTC) if "notAfterMillis" in c else None
            condition = [k.Clause(query(e["query"]), e["after"], e["tolerate"]) for e in c["condition"]]
            if "head" in c:
                condition.append(k.Clause(k.Query(), c["head"]))
            return client.append(
                events,
                condition=condition,
                limits=map(limit, c["limits"]),
                not_after=deadline,
                follow_up=release(c),
                pick=k.Pick(names(c["pick"]["pools"]), c["pick"]["count"]) if "pick" in c else None,
                key=key,
                timeout=timeout,
            )
        case "setPool":
            return client.pools.set(k.Pool(c["name"], c["rule"], c["rows"]), key=key)
        case "removePool":
            return client.pools.remove(c["name"], key=key)
        case "getPool":
            return client.pools.get(c["name"])
        case "abandon":
            return client.abandon(c["key"], timeout=timeout)
        case "read":
            at_least = None if c["consistency"] == "fresh" else 0
            return client.read(query(c["query"]), after=c["after"], at_least=at_least, timeout=timeout, **times(c))
        case "sum":
            return client.sum(query(c["query"]), timeout=timeout, **times(c))
        case "balances":
            return client.balances(c["rule"], c["prefix"], types=names(c["types"]), timeout=timeout)
        case "buy":
            sold = k.Fact.exists(k.Query.of("SeatSold", c["seat"]))
            newest = k.Fact.newest(k.Query.of("SeatSold", c["seat"]))

            def buy(facts: k.Facts) -> k.Event:
                sale = facts[newest]
                assert facts[sold] == (sale is not None and sale.type == "SeatSold" and sale.position > 0)
                if facts[sold]:
                    raise k.Rejected("taken")
                return k.Event("SeatSold", [c["seat"], c["fan"]], metadata=c.get("metadata"))

            two = k.Limit(k.Query.of("SeatSold", c["fan"]), at_most=2)
            return client.decide(
                [sold, newest], buy, limits=[two], follow_up=lambda _: release(c), key=key, timeout=timeout
            )
        case "number":
            count = k.Fact.count(k.Query.of("Numbered", c["series"]))

            def number(facts: k.Facts) -> Any:
                if facts[count] < c.get("needs", 0):
                    return None
                if facts[count] == c.get("throwsAt"):
                    raise ValueError("the series is full")
                if facts[count] == c.get("invalidAt"):
                    return k.Event("", [c["series"]])
                return k.Event("Numbered", [c["series"], c["owner"]], str(facts[count] + 1))

            return client.decide([count], number, key=key, timeout=timeout)
    raise ValueError(f"no such command: {c}")


def answer(command: Json, result: object) -> Json:
    decides = command["op"] in ("buy", "number")
    match result:
        case k.Committed():
            return {"answer": "accepted" if decides else "committed", **vars(result), "cursor": result.cursor}
        case k.Pool():
            return {"answer": "pool", **vars(result)}
        case None if command["op"] == "getPool":
            return {"answer": "none"}
        case int() if command["op"].endswith("Pool"):
            return {"answer": "changed", "position": result}
        case None:
            return {"answer": "declined", "reason": "abandoned"}
        case k.ReadResult(events, head):
            listed = [answer(command, event) for event in events]
            return {"answer": "events", "events": listed, "head": head, "cursor": result.cursor}
        case k.Balances(rows, head):
            lines = [f"{row.tag} {row.balance} {row.type or '-'} {row.position or 0}" for row in rows]
            return {"answer": "balances", "balances": lines, "head": head}
        case int():
            return {"answer": "sum", "sum": str(result)}
        case k.StoredEvent(position, _, e, last):
            fields = {
                "type": e.type,
                "tags": e.tags,
                "data": e.data.decode(),
                "amounts": e.amounts,
                "cursor": result.cursor,
            }
            return {"answer": "event", "position": position, **fields, "lastOfAppend": last, "writer": result.writer}
        case k.Conflict():
            return {"answer": "conflict", **vars(result)}
        case k.Declined(limit, rule):
            reason = "limit" if limit is not None else "rule" if rule is not None else "abandoned"
            reason = "deadline" if result.not_after else "missingAmount" if result.missing_amount else reason
            reason = "noneFits" if result.none_fits else result.problem or reason
            return {"answer": "declined", "reason": reason, "duplicate": result.duplicate}
        case k.Rejected():
            return {"answer": "declined", "reason": str(result)}
        case k.KeyReused() if decides:
            return {"answer": "keyReused"}
        case k.Invalid():
            return {"answer": "invalid", **vars(result)}
        case k.Refused():
            return {"answer": "refused", "message": str(result)}
        case k.Unknown():
            return {"answer": "unknown", **vars(result)}
        case k.Client() | k.AsyncClient():
            history = result.history and str(result.history)
            return {"answer": "state", "history": history, "lastSeen": result.last_seen, "term": result.last_seen_term}
    return {"answer": "error", "message": repr(result)}


def run_blocking(client: k.Client, command: Json) -> None:
    try:
        if "afterARead" in command:
            command["head"] = client.read().head
        if command["op"] == "subscribe":
            for event in client.subscribe(
                query(command["query"]),
                after=command["after"],
                history=command.get("history"),
                term=command.get("term", 0),
                **times(command),
            ):
                reply(command, answer(command, event))
        else:
            reply(command, answer(command, client if command["op"] == "state" else call(client, command)))
    except Exception as failure:
        reply(command, answer(command, failure))


async def run_async(client: k.AsyncClient, command: Json) -> None:
    try:
        if "afterARead" in command:
            command["head"] = (await client.read()).head
        if command["op"] == "subscribe":
            async for event in client.subscribe(
                query(command["query"]),
                after=command["after"],
                history=command.get("history"),
                term=command.get("term", 0),
                **times(command),
            ):
                reply(command, answer(command, event))
        else:
            reply(command, answer(command, client if command["op"] == "state" else await call(client, command)))
    except Exception as failure:
        reply(command, answer(command, failure))


def serve_blocking(addresses: list[str], options: Json) -> None:
    with ThreadPoolExecutor(32) as threads, k.Client(*addresses, **options) as client:
        for line in sys.stdin:
            threads.submit(run_blocking, client, json.loads(line))


async def serve_async(addresses: list[str], options: Json) -> None:
    async with asyncio.TaskGroup() as tasks, k.AsyncClient(*addresses, **options) as client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(run_async(client, json.loads(line)))


if __name__ == "__main__":
    connect = json.loads(sys.stdin.readline() or sys.exit())
    options = {"history": connect.get("history"), "token": connect.get("token"), "tls": connect.get("authority")}
    reply(connect, {"answer": "connected"})
    if sys.argv[1] == "asyncio":
        asyncio.run(serve_async(connect["addresses"], options))
    else:
        serve_blocking(connect["addresses"], options)
