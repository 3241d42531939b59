"""The client among what applications really have: tracing, and tokens straight from a file."""

import asyncio
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing
from itertools import islice
from typing import Any
from uuid import uuid4

import grpc
import pytest
from opentelemetry.instrumentation.grpc import GrpcAioInstrumentorClient, GrpcInstrumentorClient

import kestrel_client as k
from kestrel_client._cluster import Cluster
from kestrel_client._proto import admin_pb2, store_pb2


class FailingNode:
    """Each stream delivers one position. Then the first fails, the second ends, and the third is silent for a while."""

    def __init__(self) -> None:
        self.streams_ended = threading.Semaphore(0)
        self._speaks_again = threading.Event()
        status = admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4())).SerializeToString()
        admin: Any = {"Status": grpc.unary_unary_rpc_method_handler(lambda request, context: status)}
        store: Any = {"Subscribe": grpc.unary_stream_rpc_method_handler(self._subscribe)}
        services = {"kestrel.v1.Admin": admin, "kestrel.v1.Store": store}
        handlers = [grpc.method_handlers_generic_handler(*service) for service in services.items()]
        self.server = grpc.server(ThreadPoolExecutor(8), handlers)
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def all_streams_end(self) -> bool:
        return all(self.streams_ended.acquire(timeout=60) for _ in range(4))

    def _subscribe(self, request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        context.add_callback(self.streams_ended.release)
        through = store_pb2.SubscribeRequest.FromString(request).after + 1
        delivery = store_pb2.Delivery(through=through).SerializeToString()
        if through > 3:
            self._speaks_again.set()
        yield delivery
        if through == 1:
            context.abort(grpc.StatusCode.UNAVAILABLE, "stopping")
        while through > 2 and self._speaks_again.wait(60):
            yield delivery


@pytest.fixture
def traced() -> Iterator[FailingNode]:
    kinds: list[Any] = [GrpcInstrumentorClient, GrpcAioInstrumentorClient]
    for kind in kinds:
        kind().instrument()
    node = FailingNode()
    yield node
    node.server.stop(None)
    for kind in kinds:
        kind().uninstrument()


def test_a_traced_subscription_outlives_its_streams_and_leaves_none_open(traced: FailingNode) -> None:
    with k.Client(traced.address) as client:
        with closing(client.deliveries()) as deliveries:
            assert [delivery.through for delivery in islice(deliveries, 4)] == [1, 2, 3, 4]
        assert traced.all_streams_end()


def test_so_does_one_in_asyncio(traced: FailingNode) -> None:
    async def main() -> None:
        async with k.AsyncClient(traced.address) as client:
            async with aclosing(client.deliveries()) as deliveries:
                assert [(await anext(deliveries)).through for _ in range(4)] == [1, 2, 3, 4]
            assert await asyncio.to_thread(traced.all_streams_end)

    asyncio.run(main())


@pytest.mark.parametrize("saved", ["kst_a\n", " kst_a ", "\ufeffkst_a\r\n"])
def test_a_token_may_be_the_content_of_its_file(saved: str) -> None:
    for cluster in (Cluster(["n1:1"], None, saved, None), Cluster(["n1:1"], None, lambda: saved, None)):
        assert cluster.metadata(None) == (("authorization", "Bearer kst_a"),)


@pytest.mark.parametrize("saved", ["kst_a\nkst_b\n", "\xef\xbb\xbfkst_a", "k\0s\0t\0", "\n"])
def test_any_other_token_is_refused_without_being_quoted(saved: str) -> None:
    client = k.Client("127.0.0.1:1", tls=grpc.ssl_channel_credentials(), token=saved)
    with client, pytest.raises(k.Invalid, match="one line of ASCII") as refusal:
        client.append(k.Event("SeatSold"))
    assert "kst_" not in str(refusal.value)
