"""The model's traps, closing, and the generated code."""

import asyncio
import inspect
import pickle
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from uuid import uuid4

import grpc
import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorProto, FileDescriptorSet

import kestrel_client as k
from kestrel_client import _base
from kestrel_client._proto import admin_pb2, store_pb2

Node = tuple[str, threading.Semaphore]


def test_a_lone_tag_is_not_split_into_letters() -> None:
    assert k.Event("SeatSold", "seat:A1").tags == ("seat:A1",)
    assert k.Query.of("SeatSold", "seat:A1") == k.Query.of(["SeatSold"], ["seat:A1"])
    assert k.Query([k.QueryItem("SeatSold", "seat:A1")]) == k.Query.of(["SeatSold"], ["seat:A1"])


def test_a_query_made_from_iterators_is_the_same_at_each_use() -> None:
    query = k.Query(iter([k.QueryItem(iter(["SeatSold"]), iter(["seat:A1"]))]))
    assert query == k.Query.of("SeatSold", "seat:A1")


def test_what_only_looks_like_a_query_is_refused() -> None:
    with pytest.raises(TypeError, match="mapping"):
        k.QueryItem((), {"seat": "A1"})
    with pytest.raises(TypeError, match="QueryItems"):
        k.Query("SeatSold")  # type: ignore[arg-type]


def test_everything_or_something_is_everything() -> None:
    assert k.Query() | k.Query.of("SeatSold") == k.Query()


def test_an_unknown_keeps_its_key_between_processes() -> None:
    assert pickle.loads(pickle.dumps(k.Unknown("order", "no answer"))).key == "order"


def test_both_clients_take_the_same_arguments() -> None:
    for name, method in inspect.getmembers(k.Client, inspect.isfunction):
        if not name.startswith("_"):
            assert inspect.signature(method).parameters == inspect.signature(getattr(k.AsyncClient, name)).parameters


def test_the_generated_code_agrees_with_the_api(tmp_path: Path) -> None:
    """The API may have more, as it will for every client that is a release behind."""
    protos = Path(__file__).parent / "../../../api/protocol/src/main/protobuf"
    if not protos.exists():
        pytest.skip("the .proto files are only in a checkout of Kestrel")
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{protos}", f"-o{tmp_path / 'set'}"]
    subprocess.run([*protoc, "kestrel/v1/store.proto", "kestrel/v1/admin.proto"], check=True)
    store, admin = FileDescriptorSet.FromString((tmp_path / "set").read_bytes()).file

    def fields(file: FileDescriptorProto) -> set[object]:
        return {(m.name, f.name, f.number, f.type, f.type_name, f.label) for m in file.message_type for f in m.field}

    for file, module in ((store, store_pb2), (admin, admin_pb2)):
        assert fields(FileDescriptorProto.FromString(module.DESCRIPTOR.serialized_pb)) <= fields(file), (
            "run generate.py"
        )


@pytest.fixture
def silent_node() -> Iterator[Node]:
    """A leader that takes appends and subscriptions, counts them, and never answers."""
    arrived, done = threading.Semaphore(0), threading.Event()
    status = admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4())).SerializeToString()

    def hang(request: object, context: object) -> None:
        arrived.release()
        done.wait()

    hangs = grpc.unary_unary_rpc_method_handler(hang)  # type: ignore[var-annotated]
    answers = grpc.unary_unary_rpc_method_handler(lambda request, context: status)  # type: ignore[var-annotated]
    handlers = [
        grpc.method_handlers_generic_handler("kestrel.v1.Admin", {"Status": answers}),
        grpc.method_handlers_generic_handler("kestrel.v1.Store", {"Append": hangs, "Subscribe": hangs}),
    ]
    server = grpc.server(ThreadPoolExecutor(32), handlers)
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    yield f"127.0.0.1:{port}", arrived
    server.stop(None)
    done.set()


def test_closing_leaves_an_append_unknown_and_ends_subscriptions(silent_node: Node) -> None:
    address, arrived = silent_node
    with ThreadPoolExecutor() as threads, k.Client(address, timeout=120) as client:
        events = threads.submit(lambda: list(client.subscribe()))
        assert arrived.acquire(timeout=60)
        sale = threads.submit(client.append, k.Event("SeatSold"))
        assert all(arrived.acquire(timeout=60) for _ in range(2))
    assert isinstance(sale.exception(), k.Unknown)
    assert events.result() == []
    with pytest.raises(k.Refused):
        client.append(k.Event("SeatSold"))


def test_many_subscriptions_are_spread_over_connections(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_base, "_STREAMS_PER_CHANNEL", 2)
    status = admin_pb2.NodeStatus(node="n1", leader="n1", ready=True, history=str(uuid4())).SerializeToString()

    connections: Counter[str] = Counter()

    def subscribe(request: object, context: grpc.ServicerContext) -> Iterator[bytes]:
        connections[context.peer()] += 1
        ended = threading.Event()
        context.add_callback(ended.set)
        yield store_pb2.Delivery(through=1).SerializeToString()
        ended.wait(120)

    answers = grpc.unary_unary_rpc_method_handler(lambda request, context: status)  # type: ignore[var-annotated]
    handlers = [
        grpc.method_handlers_generic_handler("kestrel.v1.Admin", {"Status": answers}),
        grpc.method_handlers_generic_handler(
            "kestrel.v1.Store", {"Subscribe": grpc.unary_stream_rpc_method_handler(subscribe)}
        ),
    ]
    server = grpc.server(ThreadPoolExecutor(32), handlers)
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    try:
        with k.Client(address) as client:
            subscriptions = [client.deliveries() for _ in range(7)]
            assert [next(each).through for each in subscriptions] == [1] * 7
            assert len(connections) >= 4
    finally:
        server.stop(None)


def test_closing_is_no_cancellation_in_asyncio(silent_node: Node) -> None:
    address, arrived = silent_node

    async def main() -> None:
        async with k.AsyncClient(address, timeout=120) as client:

            async def follow() -> list[k.StoredEvent]:
                return [event async for event in client.subscribe()]

            sale, cancelled = (asyncio.create_task(client.append(k.Event("SeatSold"))) for _ in range(2))
            events = asyncio.create_task(follow())
            for _ in range(5):
                assert await asyncio.to_thread(arrived.acquire, timeout=60)
            cancelled.cancel()
        with pytest.raises(k.Unknown):
            await sale
        with pytest.raises(asyncio.CancelledError):
            await cancelled
        assert await events == []

    asyncio.run(main())
