"""What the blocking client and the asyncio client have in common."""

import codecs
import os
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import count
from pathlib import Path
from typing import Any, Generic, TypeVar
from uuid import UUID

import grpc

from . import _wire
from ._balances import BalancePages
from ._cluster import Cluster
from ._cursors import cursor_of
from ._steps import Budget, Call, Setback, Subscribe

ChannelT = TypeVar("ChannelT")

# A node allows 4,096 calls on a connection. One more would wait for another to end, which a subscription never does.
_STREAMS_PER_CHANNEL = 1000
# The number of a channel that no stream uses.
_ASIDE = -1

CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", _wire.MAX_MESSAGE_BYTES),
    # By default gRPC would wait up to two minutes before it dials a restarted node again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # By default it would wait 20 s for a machine that is off, and keep a moved node's old address for 30.
    ("grpc.min_reconnect_backoff_ms", 5000),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    # A name may stand for several nodes, and the first that accepts a connection need not be ready.
    ("grpc.lb_policy_name", "round_robin"),
    # A connection that has gone silent is replaced.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    # A resend that this client did not make could turn an attempt in doubt into a refusal.
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
)


def _trusting(authorities: Path) -> grpc.ChannelCredentials:
    pem, begin = authorities.read_bytes(), b"-----BEGIN CERTIFICATE-----"
    if begin not in pem:
        raise ValueError(f"{authorities} holds no certificate in PEM; give the cluster's ca.pem")
    # gRPC sees a block only at the start of a line, which files that were joined do not always give it.
    return grpc.ssl_channel_credentials(pem.replace(codecs.BOM_UTF8, b"").replace(begin, b"\n" + begin))


class BaseClient(Generic[ChannelT]):
    def __init__(
        self,
        *addresses: str,
        timeout: float = 10.0,
        # This makes a restore or an accepted loss show also if it happened while the application was down; that gain
        # has no figure. Off because a new application knows no id yet. Give it to stop after any loss. No journal
        # entry covers the option; journal/histories.md says why a history changes.
        history: UUID | str | None = None,
        # This is for nodes that have --tokens, which serve nobody without one. Off because nodes have none by default.
        # Its cost was measured only together with that of TLS. See journal/security.md.
        token: str | Callable[[], str] | None = None,
        # This is for nodes that have --tls, and gains encryption and proof of who answers; that gain has no figure. Off
        # because nodes have no TLS by default. With tokens it took, with Java's client, 13% more processor time: see
        # "The cost of TLS" in journal/earlier-runs.md. The design is in journal/security.md.
        tls: str | os.PathLike[str] | grpc.ChannelCredentials | None = None,
        # This saves each call one round trip between zones. Off because a client cannot tell where it runs. Give it if
        # the application's servers are spread over the zones about as the voters are. See journal/zones.md.
        zone: str | None = None,
    ) -> None:
        """Connects when it is first used.

        Args:
            addresses: The `host:port` of one or more nodes. The client finds the rest. A list that names its
                cluster, as `ID@host:port,host:port`, never leads to another.
            timeout: How many seconds a call may take, retries included, unless it has a timeout of its own.
            history: The history to begin in. Otherwise the first heard is pinned.
            token: A token, or a quick function that gives the current one. It needs `tls`.
            tls: The PEM file of the only certificate authority to trust, or any credentials of gRPC.
            zone: Where this application runs, as the nodes' `--zone` names it. Voters there come first.
        """
        if not all(isinstance(address, str) for address in addresses):
            raise TypeError("give each address as an argument of its own: Client(*addresses)")
        if token is not None and tls is None:
            raise ValueError("the token would cross the network in the clear; give tls too")
        if zone is not None and not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}", zone):
            raise ValueError(f"a zone's name is up to 63 letters, digits, dots, dashes and underscores, not {zone!r}")
        self._cluster = Cluster(addresses, None if history is None else str(UUID(str(history))), token, zone)
        self._timeout = timeout
        if isinstance(tls, str | os.PathLike):
            tls = _trusting(Path(tls))
        self._credentials = tls
        self._channels: dict[tuple[str, int], ChannelT] = {}
        self._streams: Counter[tuple[str, int]] = Counter()
        self._channels_lock = threading.RLock()

    @property
    def history(self) -> UUID | None:
        """The history that this client is pinned to, once a node has answered. A vouch changes it."""
        history = self._cluster.pin.history
        return None if history is None else UUID(history)

    @property
    def last_seen_term(self) -> int:
        """Store it with a cursor. It proves that a vouch has kept even the last commits."""
        return self._cluster.pin.term

    @property
    def last_seen(self) -> int:
        """The furthest position that this client has written or seen. Another client can read `at_least` it."""
        seen = self._cluster.pin.last_seen
        return self._cluster.pin.cursors.hand_out(seen)

    @property
    def last_seen_cursor(self) -> int:
        """The same, for another process."""
        return cursor_of(self.last_seen)

    def _budget(self, timeout: float | None) -> Budget:
        return Budget(self._timeout if timeout is None else timeout)

    def _balance_pages(
        self, rule: str, prefix: str, types: str | Iterable[str], at_least: int | None, timeout: float | None
    ) -> BalancePages:
        return BalancePages(self._cluster, rule, prefix, types, at_least, self._timeout if timeout is None else timeout)

    def _channel(self, address: str, number: int = 0) -> ChannelT:
        with self._channels_lock:
            if self._cluster.closed:
                raise Setback("the client is closed", refused=True)
            if (address, number) not in self._channels:
                self._channels[address, number] = self._dial(address)
            return self._channels[address, number]

    def _channel_for(self, call: Call) -> Any:
        return self._channel(call.address, _ASIDE if call.aside else 0)

    def _open_stream(self, step: Subscribe) -> tuple[Any, Callable[[], None]]:
        """Subscribes on the first channel that has room. Returns the call, and what gives its place back."""
        with self._channels_lock:
            place = next((step.address, n) for n in count() if self._streams[step.address, n] < _STREAMS_PER_CHANNEL)
            channel: Any = self._channel(*place)
            call = channel.unary_stream(step.method)(step.request.SerializeToString(), metadata=step.metadata)
            self._streams[place] += 1

        def release() -> None:
            with self._channels_lock:
                self._streams[place] -= 1

        return call, release

    def _channels_to_close(self) -> list[ChannelT]:
        with self._channels_lock:
            self._cluster.closed = True
            return list(self._channels.values())

    def _dial(self, address: str) -> ChannelT:
        raise NotImplementedError
