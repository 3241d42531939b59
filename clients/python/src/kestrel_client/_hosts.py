"""A name may list several hosts. One of them is written `voters:50051 at 10.0.0.7`.

Its certificate is still checked against the name.
"""

import ipaddress
import math
import random
import re
import socket
import threading
import time
from collections.abc import Iterable
from contextlib import suppress

from ._steps import Resolve, Steps

_AT = " at "


def address_of(host: str) -> str:
    return host.partition(_AT)[0]


def target(host: str) -> tuple[str, tuple[tuple[str, str], ...]]:
    """What gRPC is to dial, and the options that go with it."""
    address, _, ip = host.partition(_AT)
    if not ip:
        return address, ()
    port = address.rpartition(":")[2]
    return (f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"), (("grpc.default_authority", address),)


def describe(hosts: Iterable[str]) -> str:
    """A list that a user can give, and after it any hosts."""
    parts = [host.partition(_AT) for host in hosts]
    addresses = ",".join(dict.fromkeys(address for address, _, _ in parts))
    ips = ", ".join(ip for _, _, ip in parts if ip)
    return f"{addresses} (at {ips})" if ips else addresses


def hosts_of(addresses: list[str], timeout: float) -> Steps[tuple[list[str], bool]]:
    """These, each after its hosts if it has several, and whether every look-up ended in time.

    The name stays as a last resort, since a proxy may lead only to names.
    """
    names = tuple(filter(_is_name, addresses))
    found: dict[str, list[str]] = (yield Resolve(names, timeout)) if names else {}
    shared = {name: [name + _AT + ip for ip in ips] for name, ips in found.items() if len(ips) > 1}
    return [host for address in addresses for host in [*shared.get(address, []), address]], len(found) == len(names)


def resolve(step: Resolve) -> dict[str, list[str]]:
    """It blocks. The system's resolver takes no timeout, so threads do the waiting."""
    found: dict[str, list[str]] = {}

    def look_up(address: str) -> None:
        try:
            records = socket.getaddrinfo(address.rpartition(":")[0], None, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError):
            records = []  # the call to the address itself says why
        found[address] = list(dict.fromkeys(str(record[4][0]) for record in records))

    deadline = time.monotonic() + step.timeout
    started = []
    for address in step.addresses:
        thread = threading.Thread(target=look_up, args=(address,), name="kestrel-names", daemon=True)
        try:
            thread.start()
            started.append(thread)
        except RuntimeError:  # as in an `atexit` hook of Python 3.12
            look_up(address)
    for thread in started:
        thread.join(deadline - time.monotonic())
    return dict(found)


def _is_name(address: str) -> bool:
    with suppress(ValueError):
        ipaddress.ip_address(address.rpartition(":")[0])
        return False
    return bool(re.fullmatch(r"[\w.-]+:\d+", address))


class HostChoice:
    """Keeps to one host of a name, so that a call goes where its status came from, until that one is not ready."""

    def __init__(self) -> None:
        self._failed_at: dict[str, float] = {}

    def choose(self, address: str, timeout: float) -> Steps[str]:
        hosts, _ = yield from hosts_of([address], timeout)
        random.shuffle(hosts)
        # Where a name has both kinds, IPv6 is the likelier to have no route.
        return min(hosts, key=lambda host: (self._failed_at.get(host, 0.0), host == address, host.count(":") > 1))

    def note(self, host: str, *, ready: bool) -> None:
        self._failed_at[host] = -math.inf if ready and _AT in host else time.monotonic()
