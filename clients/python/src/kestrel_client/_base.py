"""What the blocking client and the asyncio client have in common."""

import os
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar
from uuid import UUID

import grpc

from . import _wire
from ._cluster import Cluster
from ._steps import Budget, Setback

ChannelT = TypeVar("ChannelT")

CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", _wire.MAX_MESSAGE_BYTES),
    # By default gRPC would wait up to two minutes before it dials a restarted node again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A connection that has gone silent is replaced.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    # A resend that this client did not make could turn an attempt in doubt into a refusal.
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
)


class BaseClient(Generic[ChannelT]):
    def __init__(
        self,
        *addresses: str,
        timeout: float = 10.0,
        history: UUID | str | None = None,
        token: str | Callable[[], str] | None = None,
        tls: str | os.PathLike[str] | grpc.ChannelCredentials | None = None,
    ) -> None:
        """Connects when it is first used.

        Args:
            addresses: The `host:port` of one or more nodes. The client finds the rest.
            timeout: How many seconds a call may take, retries included, unless it has a timeout of its own.
            history: Accept only this history, to which stored positions belong. Otherwise the first heard is pinned.
            token: A token, or a quick function that gives the current one. It needs `tls`.
            tls: The PEM file of the only certificate authority to trust, or any credentials of gRPC.
        """
        if not all(isinstance(address, str) for address in addresses):
            raise TypeError("give each address as an argument of its own: Client(*addresses)")
        if token is not None and tls is None:
            raise ValueError("the token would cross the network in the clear; give tls too")
        self._cluster = Cluster(addresses, UUID(history) if isinstance(history, str) else history, token)
        self._timeout = timeout
        if isinstance(tls, str | os.PathLike):
            tls = grpc.ssl_channel_credentials(Path(tls).read_bytes())
        self._credentials = tls
        self._channels: dict[str, ChannelT] = {}
        self._channels_lock = threading.Lock()

    @property
    def history(self) -> UUID | None:
        """The history that this client is pinned to, once a node has answered. Keep it with any stored position."""
        return self._cluster.history

    @property
    def last_seen(self) -> int:
        """The furthest position that this client has written or seen. Another client can read `at_least` it."""
        return self._cluster.last_seen

    def _budget(self, timeout: float | None) -> Budget:
        return Budget(self._timeout if timeout is None else timeout)

    def _channel(self, address: str) -> ChannelT:
        with self._channels_lock:
            if self._cluster.closed:
                raise Setback("the client is closed", refused=True)
            if address not in self._channels:
                self._channels[address] = self._dial(address)
            return self._channels[address]

    def _channels_to_close(self) -> list[ChannelT]:
        with self._channels_lock:
            self._cluster.closed = True
            return list(self._channels.values())

    def _dial(self, address: str) -> ChannelT:
        raise NotImplementedError
