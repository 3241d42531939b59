"""Keeps an overdue attempt for as long as a large message explains its wait, and its node still serves."""

import time

from ._errors import Invalid
from ._proto import store_pb2 as pb
from ._proto.admin_pb2 import NodeStatus, StatusRequest
from ._steps import Await, Budget, Call, Pending, Setback, Steps

# gRPC does not say how far a request has come. One above this size is given the time that the slowest link takes.
_LARGE_REQUEST_BYTES = 64 << 10
_SLOWEST_BYTES_A_SECOND = 16_000
_GLANCE_SECONDS = 0.05
_PROBE_EVERY_SECONDS = 0.5
# Messages that were dealt to a cancelled one would lose an attempt.
_RECEIVE = "/kestrel.v1.Consumers/Receive"


def may_be_long(call: Call) -> bool:
    if isinstance(call.request, pb.Read):
        return any(each.mode in (pb.Selection.FORWARDS, pb.Selection.BACKWARDS) for each in call.request.selections)
    if isinstance(call.request, pb.GetPoolRequest):
        return True
    return call.method.startswith("/kestrel.v1.Consumers/") or call.request.ByteSize() > _LARGE_REQUEST_BYTES


class Transfers:
    def __init__(self) -> None:
        # For each overdue attempt: its node, and until when its request may still be on its way.
        self._overdue: dict[Pending, tuple[str, float]] = {}

    def outwait(self, call: Call, pending: Pending, budget: Budget) -> Steps[bytes]:
        size = call.request.ByteSize()
        sending = size / _SLOWEST_BYTES_A_SECOND if size > _LARGE_REQUEST_BYTES else 0
        self._overdue[pending] = (call.address, time.monotonic() + sending)
        try:
            reply = yield Await(pending, _GLANCE_SECONDS)
            serves = True
            while serves and not isinstance(reply, bytes):
                busy = self._is_busy(call.address)
                serves = (busy or call.method == _RECEIVE) and (yield from _still_serves(call, budget, aside=busy))
                # The answer may have begun meanwhile, and have held the status up.
                serves = serves or (not busy and self._is_busy(call.address))
                reply = yield Await(pending, _PROBE_EVERY_SECONDS if serves else 0)
            if isinstance(reply, bytes):
                return reply
            raise Setback(f"{call.address} did not answer in time")
        finally:
            del self._overdue[pending]
            pending.cancel()

    def _is_busy(self, address: str) -> bool:
        """Any call may have to wait behind the large message of another."""
        return any(
            node == address and (pending.has_headers() or time.monotonic() < sent_by)
            for pending, (node, sent_by) in self._overdue.copy().items()
        )


def _still_serves(call: Call, budget: Budget, *, aside: bool) -> Steps[bool]:
    probe = Call(
        call.address, "/kestrel.v1.Admin/Status", StatusRequest(), call.metadata, budget.for_attempt(), aside=aside
    )
    try:
        status = NodeStatus.FromString((yield probe))
    except (Setback, Invalid):
        return False
    return status.ready and bool(status.leader)
