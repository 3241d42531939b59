"""Hostile clients and odd requests (H), and a cluster with TLS and tokens (K)."""
import asyncio, base64, contextlib, os, sys, uuid
from asyncio import create_task, sleep
import wire
from histories import until
from load import q
from programs.hostile import ATTACKS
from rig import HERE, PLAIN, shell
from schedules import SMALL, R, schedule


async def attack(r, name, nodes, seconds=10, env=()):
    r.phase(f"{name} on {nodes}")
    code, said = await shell(*PLAIN, "env", *env, sys.executable, f"{HERE}/programs/hostile.py", name, seconds, *(f"127.0.0.1:{n.grpc + 1}" for n in nodes))
    r.mark("bug", what=said[-900:]) if code else r.note(f"{name}: {said.strip()[-200:]}")


@schedule(voters=(3,), replicas=1, load=["--foreign"])
async def H1(r):
    """Every kind of abuse, beside the ordinary load. No node may stop, and all must serve again afterwards."""
    for name in r.rand.sample(sorted(ATTACKS), len(ATTACKS)):
        a, bs, cs = await r.roles()
        await attack(r, name, [a, r.rand.choice([bs[0], *r.replicas])])
        await r.healthy(calm=1)


async def settled(r, route, body, **how):
    """The first final answer of any node."""
    async def final():
        nonlocal answer
        answer = await r.rand.choice(r.all).http.call(f"/v1/{route}?timeoutMillis=5000", body, 7, **how)
        if answer[0] == 503 and "retryAfterMillis" not in answer[1]:
            r.broken("P101 a Refused names no time", answer)
        return answer[0] > 0 and answer[0] not in (503, 504)
    answer = None
    await until(r, f"an answer to {route}", final)
    return answer


async def odd_requests(r, turn):
    mine, plain = f"odd{turn}", {"type": "Odd", "tags": ["never"]}
    expect = lambda code, holds, *evidence: holds or r.broken(code, repr(evidence)[:900])
    for body in ({"events": []}, {"events": [plain], "conditon": []}, {"events": [{**plain, "type": ""}]}, {"events": [{**plain, "tag": "x"}]},
                 {"events": [{**plain, "tags": ["never", "x" * 1025]}]}, {"events": [{**plain, "tags": ["never", *map(str, range(64))]}]},
                 {"events": [{**plain, "data": "x" * (2 ** 20 + 1)}]}, {"events": [plain] * 10_001}, {"events": [{**plain, "id": "no"}]},
                 {"events": [{**plain, "tags": ["never", "\ud800"]}]}, {"events": [plain], "condition": [{"query": q("x"), "after": -1}]},
                 {"events": [plain], "condition": [{"query": q("x"), "tolerate": 0.5}]}, {"events": [plain], "condition": [{"query": {"items": [{"tags": ["x"]}] * 1001}}]},
                 b'{"events":[{"type":"Odd","tags":["never"]}]} x', b'{"events":[],"events":[{"type":"Odd","tags":["never"]}]}', b"[" * 100_000,
                 {"events": [plain], "limits": [{"taken": {"items": []}, "atMost": 9}]}, {"events": [plain], "limits": [{"taken": q("mistyped"), "atMost": 9}]},
                 {"events": [plain], "limits": [{"taken": q("never"), "returned": q("never", "Odd"), "atMost": 9}]}):
        status, answer = await settled(r, "append", body)
        expect("P44/P98 bad input is not Invalid", status in (400, 413, 422) and answer.get("error") == "invalid", status, answer, body)
        expect("P101 an Invalid names no field", "field" in answer and answer.get("message"), answer)
    expect("P44/P98 bad input changed the log", (await settled(r, "count", {"query": q("never")}))[1].get("count") == 0)
    alike = [mine + tail for tail in ("a", "A", "a ", "a\0", "aa", "\u00e9", "e\u0301", "Aa", "BB", "x" * 1000 + "1", "x" * 1000 + "2")]
    for name in alike:
        status, answer = await settled(r, "append", {"key": name, "events": [{"type": name, "tags": [name]}], "condition": [{"query": {"items": [{"tags": [name]}, {"types": [name]}]}}]})
        expect("P45 tags that are alike are confused", status == 200, name, answer)
    for name in alike:
        expect("P45 tags that are alike are confused", (await settled(r, "count", {"query": q(name, name)}))[1].get("count") == 1, name)
    rich = {"type": "Odd", "tags": [mine], "id": str(uuid.uuid4()), "metadata": {"é": "", "k": "v" * 5000}, "dataBase64": base64.b64encode(b"\xff" + r.rand.randbytes(2 ** 20 - 1)).decode()}
    status, answer = await settled(r, "append", {"key": mine, "events": [rich], "condition": [{"query": q(alike[0])}]})
    expect("P8 condition did not hold", status == 409, answer)
    status, answer = await settled(r, "append", {"key": mine, "events": [rich], "limits": [{"taken": q(mine), "atMost": 1}]})
    expect("P99 a Conflict used its key up", status == 200, answer)
    got = (await settled(r, "read", {"query": q(mine)}))[1].get("events")
    expect("P97 an event came back changed", [{f: e.get(f) for f in rich} for e in got] == [rich], len(got))
    for name, events in (("most events", [{"type": "Odd"}] * 10_000), ("most tags", [{"type": "x" * 1024, "tags": [f"{i:02}".ljust(1024, "x") for i in range(64)]}] * 100),
                         ("most data", [{"type": "Odd", "data": "x" * 2 ** 20}] * 7)):
        status, answer = await settled(r, "append", {"key": f"{mine} {name}", "events": events})
        expect("P102 a legal size is not taken", status == 200 and answer["last"] - answer["first"] + 1 == len(events), name, answer)


@schedule(voters=(3,), replicas=1, flags=SMALL, load=["--foreign"])
async def H2(r):
    """Bad input, names that are alike, and the largest legal appends, while the leader is killed."""
    for turn in range(3):
        a, bs, cs = await r.roles()
        r.phase("odd requests")
        requests = create_task(odd_requests(r, turn))
        await sleep(r.rand.random() * 2)
        await r.kill(a)
        r.start(a)
        await requests
        await r.healthy()


async def secured(r):
    secrets = f"{r.dir}/secrets"
    await r.command("certs", "--cluster", "faults", "--out", secrets,
                    *(word for n in r.all for word in ("--replica" if n.replica else "--voter", f"{n.id}=127.0.0.1")), or_else="harness")
    for node in r.all:
        node.flags = ["--tls", f"{secrets}/{node.id}", "--tokens", f"{secrets}/tokens"]
    os.environ.update(KESTREL_CA=f"{secrets}/ca.pem", KESTREL_TOKEN_FILE=f"{secrets}/admin.token")


GRANTS = ("metrics", "read", "append", "admin")
ROUTES = {"metrics": ["GET /metrics"],
          "read": ["GET /v1/status", "GET /v1/rules", "GET /v1/views", "GET /v1/lookup?key=x", "POST /v1/read", "POST /v1/count", "POST /v1/balances", "POST /v1/explain", "GET /v1/subscribe?after=x", "GET /dcb/read?query=x"],
          "append": ["POST /v1/append", "POST /v1/group", "POST /v1/abandon", "POST /dcb/append"],
          "admin": ["PUT /v1/rules/x", "DELETE /v1/rules/x?no=1", *(f"POST /v1/admin/{name}" for name in ("check-rule", "init", "vouch", "add-voter", "replace-voter", "remove-voter", "declare-emptied", "transfer-leader"))]}
METHODS = {"read": ["Admin/Status", "Store/Read", "Store/LookUp", "Store/ListRules", "Store/ReportView", "Store/Scan", "Store/Balances", "Store/Subscribe"], "append": ["Store/Append", "Store/Abandon"],
           "admin": [f"Admin/{name}" for name in ("Init", "AddVoter", "ReplaceVoter", "RemoveVoter", "DeclareEmptied", "TransferLeader", "Vouch", "Verify", "Batches", "ChangeRule", "CheckRule")]}


async def every_route_with_every_token(r, node):
    """No body is sound, so a call that is let in does nothing."""
    tokens = [(-1, ""), (-1, "made-up"), *((rank, wire.secret(f"{r.dir}/secrets/{grant}.token")) for rank, grant in enumerate(GRANTS))]
    channel = wire.grpc and wire.Exchange(f"127.0.0.1:{node.grpc}").channel
    for rank, token in tokens:
        for needed, grant in enumerate(GRANTS):
            for method, path in map(str.split, ROUTES[grant]):
                status, _ = await wire.Http(f"127.0.0.1:{node.grpc + 1}").call(path, b"{" if method[0] == "P" else None, method=method, token=token)
                if status in (401, 403) if rank >= needed else status != (401 if rank < 0 else 403):
                    r.broken("P82 a grant is misjudged", [node.id, rank, method, path, status])
            for method in METHODS.get(grant, ()) if channel and rank < needed else ():
                call = channel.unary_stream(f"/kestrel.v1.{method}")(b"", timeout=5, metadata=[("authorization", f"Bearer {token}")] * bool(token))
                with contextlib.suppress(wire.grpc.aio.AioRpcError):
                    said = await call.read()
                    if grant == "append" and rank == 1 and wire.fields(said).keys() == {5}:
                        continue  # an append is told Invalid as a value
                if (code := (await call.code()).name) != ("UNAUTHENTICATED" if rank < 0 else "PERMISSION_DENIED"):
                    r.broken("P82 a grant is misjudged", [node.id, rank, method, code])
    if (await node.http.call("/v1/status", headers="Origin: https://elsewhere.example\r\n"))[0] != 403:
        r.broken("P85 a foreign Origin is served", node.id)
    if os.stat(node.data).st_mode & 0o007:
        r.broken("P85 a data folder is open to all", node.id)


async def revocation(r):
    """Tokens are revoked all at once. Their subscriptions must get nothing that commits two seconds later."""
    tokens, names = f"{r.dir}/secrets/tokens", [f"guest{i}" for i in range(len(r.all))]

    async def listen(node, token):
        reader, writer = await node.http.connect()
        writer.write(f"GET /v1/subscribe?after={(await node.status())['head']} HTTP/1.1\r\n{wire.host(token)}\r\n".encode())
        (await wire.head(reader))[0] == 200 or r.broken("P82 a new token is refused", node.id)
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while part := await wire.chunk(reader):
                last[node] = max([last.get(node, 0), *(int(line.rpartition(b":")[2]) for line in part.split(b"\n")[:-1] if line.startswith(b"id: "))])
    last, secrets = {}, [(await shell(r.kestrel, "token", "add", name, "read", "--tokens", tokens))[1] for name in names]
    secrets = [next(line for line in text.splitlines() if line and " " not in line) for text in secrets]
    await sleep(2)
    listeners = [create_task(listen(node, token)) for node, token in zip(r.all, secrets)]
    await sleep(2)
    await asyncio.gather(*(r.command("token", "revoke", name, "--tokens", tokens, or_else="P83 revoke fails") for name in names))
    await sleep(2)
    head = (await settled(r, "count", {}))[1]["head"]
    await sleep(3)
    for node, token, listener in zip(r.all, secrets, listeners):
        listener.cancel()
        if not 0 < last.get(node, 0) <= head or (await node.http.call("/v1/status", token=token))[0] != 401:
            r.broken("P83 a revoked token is served", [node.id, last.get(node), head])


@schedule(voters=(3,), replicas=1, flags=["--size", "tiny"], prepare=secured)
async def K1(r):
    """With TLS and tokens: every route with every token, revocation, strangers' floods, and then the random faults of R."""
    r.phase("grants")
    for node in (r.voters[0], *r.replicas):
        await every_route_with_every_token(r, node)
    await revocation(r)
    for name in ("unfinished_headers", "unfinished_bodies", "garbage"):
        await attack(r, name, r.all, env=["-u", "KESTREL_TOKEN_FILE"])
        await r.healthy()
    await R(r)
