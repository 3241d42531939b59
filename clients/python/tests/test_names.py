"""Several nodes behind one name or one list. The test plays the name service."""

import asyncio
import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from uuid import uuid4

import grpc
import pytest
from google.protobuf.message import Message

import kestrel_client as k
from kestrel_client._proto import admin_pb2
from kestrel_client._proto import store_pb2 as pb
from kestrel_client._steps import Call, Calls

SOLD = pb.AppendResult(committed=pb.Committed(first=5, last=5))


def serve(
    address: str, status: admin_pb2.NodeStatus, answer: pb.AppendResult, delay: float = 0
) -> tuple[grpc.Server, int]:
    server = grpc.server(ThreadPoolExecutor(2))
    for service, method, reply in (("Admin", "Status", status), ("Store", "Append", answer)):

        def respond(request: bytes, context: object, reply: Message = reply) -> bytes:
            time.sleep(delay)
            return reply.SerializeToString()

        handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
            method: grpc.unary_unary_rpc_method_handler(respond)
        }
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(f"kestrel.v1.{service}", handlers)])
    port = server.add_insecure_port(address)
    server.start()
    return server, port


def leader() -> admin_pb2.NodeStatus:
    return admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4()))


@pytest.fixture(autouse=True)
def name_service(monkeypatch: pytest.MonkeyPatch) -> None:
    records = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 0)) for ip in ("127.0.0.2", "127.0.0.1")]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: records)


def sell(address: str, blocking: bool = True, **options: Any) -> k.Committed:
    async def awaited() -> k.Committed:
        async with k.AsyncClient(address, **options) as client:
            return await client.append(k.Event("SeatSold"))

    if not blocking:
        return asyncio.run(awaited())
    with k.Client(address, **options) as client:
        return client.append(k.Event("SeatSold"))


@pytest.mark.parametrize("blocking", [True, False])
def test_calls_that_are_made_at_once_note_when_their_replies_came(blocking: bool) -> None:
    """A new client waits for its other addresses from then on; see test_histories.py."""
    server, port = serve("127.0.0.1:0", leader(), SOLD, delay=0.7)
    address = f"127.0.0.1:{port}"
    step = Calls((Call(address, "/kestrel.v1.Admin/Status", admin_pb2.StatusRequest(), (), 60),) * 2)

    async def awaited() -> None:
        async with k.AsyncClient(address) as client:
            await client._perform(step)

    began = time.monotonic()
    try:
        with k.Client(address) as client:
            client._perform(step) if blocking else asyncio.run(awaited())
    finally:
        server.stop(0)
    assert [began + 0.7 <= moment <= time.monotonic() for moment in step.replied_at] == [True, True]


@pytest.mark.parametrize("blocking", [True, False])
@pytest.mark.parametrize("stall", [0, 1.5])
def test_a_name_that_lists_two_clusters_is_refused_unless_one_of_them_is_named(
    blocking: bool, stall: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A stall must not pass for a dead host. How long one is awaited is tested on a played clock, in test_histories.py.
    monkeypatch.setattr("kestrel_client._discovery._SILENCE_SECONDS", math.inf)
    other = leader()
    first, port = serve("127.0.0.1:0", leader(), SOLD)
    second, _ = serve(f"127.0.0.2:{port}", other, pb.AppendResult(committed=pb.Committed(first=9, last=9)), stall)
    meant = f"{other.history}@localhost:{port}"
    try:
        with pytest.raises(k.Invalid, match=rf"different clusters: .*{meant} \(at 127.0.0.2\)"):
            sell(f"localhost:{port}", blocking, timeout=60)
        assert sell(meant, blocking, timeout=60).first == 9
    finally:
        first.stop(0)
        second.stop(0)


def test_a_names_first_address_may_be_a_node_that_is_not_ready() -> None:
    sell_beside_an_unready_node(lists_members=True, timeout=60)


@pytest.mark.parametrize("knows_history", [False, True])
def test_also_if_only_the_name_leads_to_the_ready_node(knows_history: bool) -> None:
    # Which address a client begins with is a matter of chance.
    for _ in range(20):
        sell_beside_an_unready_node(lists_members=False, timeout=5, knows_history=knows_history)


def sell_beside_an_unready_node(lists_members: bool, timeout: float, knows_history: bool = False) -> None:
    ready = leader()
    healthy, port = serve("127.0.0.1:0", ready, SOLD)
    if lists_members:
        ready.members.add(id="n1", grpc_address=f"127.0.0.1:{port}", voter=True)
    empty, _ = serve(f"127.0.0.2:{port}", admin_pb2.NodeStatus(node="n2"), pb.AppendResult(refused=pb.Refused()))
    try:
        assert sell(f"localhost:{port}", timeout=timeout, history=ready.history if knows_history else None).first == 5
    finally:
        healthy.stop(0)
        empty.stop(0)


@pytest.mark.parametrize(("rehearses", "frozen"), [(True, 1), (False, 2)])
def test_a_name_does_not_lead_to_a_stranger_while_its_other_hosts_are_paused(
    rehearses: bool, frozen: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    stranger = leader()
    if rehearses:
        stranger.ancestors.add(history=str(uuid4()), same_cluster=False)
    server, port = serve("127.0.0.1:0", stranger, SOLD)
    ips = [f"127.0.0.{number + 1}" for number in range(frozen + 1)]
    records = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 0)) for ip in ips]
    paused = [socket.create_server((ip, port)) for ip in ips[1:]]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: records)
    try:
        with pytest.raises(k.Refused):
            sell(f"localhost:{port}", timeout=4)
        assert sell(f"{stranger.history}@localhost:{port}", timeout=60).first == 5
    finally:
        server.stop(0)
        for listener in paused:
            listener.close()
