"""The client's logic does no I/O. It is written as generators that yield these steps.

`Client` carries the steps out by blocking and `AsyncClient` by awaiting, so there is one copy of the rules on retrying.
Each sends a step's result back into the generator, or throws in `Setback` or `Invalid`.
"""

import random
import time
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from typing import Any, TypeAlias, TypeVar

import grpc
from google.protobuf.message import Message

from . import _wire
from ._errors import Invalid
from ._proto import store_pb2 as pb

T = TypeVar("T")
Metadata: TypeAlias = tuple[tuple[str, str], ...]


@dataclass(frozen=True)
class Call:
    """A unary call. Its result is the reply's bytes."""

    address: str
    method: str
    request: Message
    metadata: Metadata
    timeout: float
    # If it is set, the call stays open for so long. After `timeout` the result is then a `Pending`.
    longest: float | None = None
    # It takes a second connection, on which nothing waits behind a large message.
    aside: bool = False


@dataclass(frozen=True)
class Pending:
    """A call that is still open."""

    reply: Any
    # A node sends the headers only once it has the answer.
    has_headers: Callable[[], bool]
    cancel: Callable[[], object]


@dataclass(frozen=True)
class Await:
    """Its result is the reply's bytes, or else the `Pending` again."""

    pending: Pending
    timeout: float


@dataclass(frozen=True)
class Calls:
    """Unary calls that are made at once. Its result lists, for each, the reply's bytes or what it raised."""

    calls: tuple[Call, ...]
    # Whoever performs them adds the time at which each reply came.
    replied_at: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class Subscribe:
    """Opens a stream. Its result can be given to `Receive`, and has a method `cancel`."""

    address: str
    request: Any
    metadata: Metadata
    method: str = "/kestrel.v1.Store/Subscribe"


@dataclass(frozen=True)
class Receive:
    """Its result is the bytes of the stream's next message."""

    stream: Any
    timeout: float


@dataclass(frozen=True)
class Resolve:
    """Its result gives the IP addresses of each `name:port` whose look-up has ended in time."""

    addresses: tuple[str, ...]
    timeout: float


@dataclass(frozen=True)
class Sleep:
    seconds: float


Step: TypeAlias = Call | Await | Calls | Subscribe | Receive | Resolve | Sleep
Steps: TypeAlias = Generator[Step, Any, T]


class Setback(Exception):
    """An attempt got no final answer. Unless it was `refused` in so many words, it may have reached the log."""

    def __init__(self, reason: str, *, refused: bool = False, retry_after: float = 0) -> None:
        super().__init__(reason)
        self.refused = refused
        self.retry_after = retry_after


def refusal(answer: pb.Refused) -> Setback:
    return Setback(answer.reason, refused=True, retry_after=answer.retry_after_millis / 1000)


def explain(error: Any) -> Setback | Invalid:
    """What a `grpc.RpcError` means. A node explains itself in the trailers; a broken connection cannot."""
    for name, value in error.trailing_metadata() or ():
        if name == "kestrel.v1.invalid-bin":
            return _wire.invalid(pb.Invalid.FromString(value))
        if name == "kestrel.v1.refused-bin":
            return refusal(pb.Refused.FromString(value))
    if error.code() == grpc.StatusCode.INVALID_ARGUMENT:
        return Invalid("MALFORMED", "request", error.details())
    return Setback(f"{error.code().name}: {error.details()}")


class Budget:
    """The time that a call has left, and how long to wait for each attempt and between attempts."""

    def __init__(self, timeout: float, patience: float = 1.0) -> None:
        self._deadline = time.monotonic() + timeout
        self._shortest_attempt = min(0.1, timeout / 10)
        self._patience = patience
        self._pause = 0.01

    def left(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def for_attempt(self) -> float:
        return min(self._patience, self.left())

    def note_failure(self, took: float) -> None:
        # The node may be slow and not dead, so the next attempt gets longer.
        if took > self._patience / 2:
            self._patience *= 2

    def pause(self, at_least: float = 0) -> Sleep:
        seconds = max(at_least, random.uniform(0, self._pause))
        self._pause = min(2 * self._pause, 0.5)
        # A last attempt with no time to be answered would only turn a plain Refused into an Unknown.
        return Sleep(seconds if self.left() - seconds > self._shortest_attempt else self.left())
