"""Several nodes behind one name or one list. gRPC's `ipv4:` target stands in for the name service."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import grpc
import pytest
from google.protobuf.message import Message

import kestrel_client as k
from kestrel_client._proto import admin_pb2
from kestrel_client._proto import store_pb2 as pb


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


@pytest.mark.parametrize("blocking", [True, False])
def test_two_clusters_in_one_list_are_noticed_though_both_answer_slowly(blocking: bool) -> None:
    sold = pb.AppendResult(committed=pb.Committed(first=5, last=5))
    nodes = [
        serve(
            "127.0.0.1:0", admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4())), sold, delay
        )
        for delay in (0.7, 1.05)
    ]
    addresses = [f"127.0.0.1:{port}" for _, port in nodes]

    async def append() -> None:
        async with k.AsyncClient(*addresses, timeout=60) as client:
            await client.append(k.Event("SeatSold"))

    try:
        with pytest.raises(k.Invalid, match="different clusters"), k.Client(*addresses, timeout=60) as client:
            if blocking:
                client.append(k.Event("SeatSold"))
            else:
                asyncio.run(append())
    finally:
        for server, _ in nodes:
            server.stop(0)


def test_a_names_first_address_may_be_a_node_that_is_not_ready() -> None:
    sell_beside_an_unready_node(lists_members=True, timeout=60)


@pytest.mark.xfail(reason="expected failure: the client stays at an unready node behind a shared name", strict=False)
def test_also_if_only_the_name_leads_to_the_ready_node() -> None:
    # Which address a client begins with is a matter of chance.
    for _ in range(20):
        sell_beside_an_unready_node(lists_members=False, timeout=5)


def sell_beside_an_unready_node(lists_members: bool, timeout: float) -> None:
    ready = admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4()))
    healthy, port = serve("127.0.0.1:0", ready, pb.AppendResult(committed=pb.Committed(first=5, last=5)))
    if lists_members:
        ready.members.add(id="n1", grpc_address=f"127.0.0.1:{port}", voter=True)
    empty, _ = serve(f"127.0.0.2:{port}", admin_pb2.NodeStatus(node="n2"), pb.AppendResult(refused=pb.Refused()))

    class Named(k.Client):
        def _dial(self, address: str) -> grpc.Channel:
            return super()._dial(f"ipv4:127.0.0.2:{port},127.0.0.1:{port}" if "test" in address else address)

    try:
        with Named(f"voters.test:{port}", timeout=timeout) as client:
            assert isinstance(client.append(k.Event("SeatSold", "seat:A1")), k.Committed)
    finally:
        healthy.stop(0)
        empty.stop(0)
