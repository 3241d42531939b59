#!/usr/bin/env python3
"""hostile.py ATTACK SECONDS HOST:HTTP_PORT...: one kind of abuse, with no admin's rights. It prints how often it got each status."""
import asyncio, collections, itertools, json, os, random, resource, sys, time, urllib.parse
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import wire

TAGS = [f"t{i}" for i in range(20)]
WIDE = {"items": [{"tags": list(tags)} for tags in itertools.islice(itertools.combinations(TAGS, 16), 1000)]}
statuses, held = collections.Counter(), collections.deque()


async def post(node, route, body):
    statuses[(await node.call(f"/v1/{route}?timeoutMillis=10000", body, 12))[0]] += 1
    await asyncio.sleep(0.05)


async def hold(node, data, most=1500):
    """Sends this on a connection of its own, and never reads."""
    _, writer = await node.connect()
    writer.transport.pause_reading()
    writer.write(data if isinstance(data, bytes) else data.encode())
    statuses["held"] += 1
    held.append(writer)
    len(held) > most and held.popleft().transport.abort()
    await asyncio.sleep(0.01)


def request(route, body):
    return f"POST /v1/{route} HTTP/1.1\r\n{wire.host()}Content-Length: {len(text := json.dumps(body))}\r\n\r\n{text}"


async def unfinished_headers(node):
    await hold(node, b"GET /healthz HTTP/1.1\r\n" + b"a:b\r\n" * 10_800)


async def unfinished_bodies(node):
    await hold(node, f"POST /v1/append HTTP/1.1\r\n{wire.host()}Content-Length: 8000000\r\n\r\n" + " " * 900_000, 400)


async def garbage(node):
    port = wire.Http(f"{node.host}:{node.port + random.choice([-1, 0, 1])}")  # gRPC and the peers' port too
    await hold(port, random.choice([b"", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"]) + random.randbytes(random.randrange(3000)))


async def many_subscribers(node):
    await hold(node, f"GET /v1/subscribe?after=0 HTTP/1.1\r\n{wire.host()}\r\n", 4000)


async def unread_answers(node):
    await hold(node, request("read", {"queries": [{"limit": 191}] * 120}) * 3, 300)


async def wide_counts(node):
    await post(node, "append", {"events": [{"type": "T", "tags": TAGS}] * 1000}) if random.random() < 0.1 else await post(node, "count", {"query": WIDE})


async def wide_subscriptions(node):
    if len(held) >= 60:
        return await post(node, "append", {"events": [{"type": "T", "tags": TAGS[:9]}] * 2000}), await asyncio.sleep(1)
    query = {"items": [{"tags": random.sample(TAGS[:9], random.randint(1, 3))} for _ in range(50)]}
    await hold(node, f"GET /v1/subscribe?after=0&query={urllib.parse.quote(json.dumps(query))} HTTP/1.1\r\n{wire.host()}\r\n")


async def many_tags(node):
    await post(node, "append", {"events": [{"type": "T", "tags": [random.randbytes(4).hex() for _ in range(64)]} for _ in range(2000)]})
    await asyncio.sleep(4)


async def long_keys(node):
    await post(node, "group", {"members": [{"key": random.randbytes(512).hex(), "events": [{"type": "T"}]} for _ in range(4000)]})
    await asyncio.sleep(6)


async def costly_clauses(node):
    long = [f"{number:02}".ljust(1024, "x") for number in range(16)]
    filler = {"events": [{"type": "T", "tags": long[:8]}, {"type": "T", "tags": long[8:]}] + [{"type": "T", "tags": TAGS}] * 100}
    await post(node, "group", {"members": [filler] * 20 + [{"events": [{"type": "T"}], "condition": [{"query": {"items": [{"tags": long}] * 400}}]}]})
    await asyncio.sleep(4)


ATTACKS = {attack.__name__: (attack, callers) for attack, callers in (
    (unfinished_headers, 8), (unfinished_bodies, 2), (garbage, 8), (many_subscribers, 8), (unread_answers, 2), (wide_counts, 40),
    (wide_subscriptions, 3), (many_tags, 3), (long_keys, 2), (costly_clauses, 2))}


async def main(name, seconds, *addresses):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (attack, callers), nodes, end = ATTACKS[name], [wire.Http(a) for a in addresses], time.time() + float(seconds)

    async def caller():
        while time.time() < end:
            try:
                await attack(random.choice(nodes))
            except (OSError, asyncio.TimeoutError):
                statuses["no connection"] += 1
                await asyncio.sleep(0.05)
    await asyncio.gather(*(caller() for _ in range(callers)))
    print(dict(statuses), flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
