"""A revoked token's connections are closed after two seconds (docs/security.md, Connection floods).

A reader takes as many connections as it is given. On each it waits, for up to an hour, for a position that does not exist yet.
It is revoked, which is the remedy that the guide names. Fifteen seconds later its connections must have gone.
CONTROL=1 leaves those connections idle.
"""

import resource
import ssl
import time

from rig import CONTROL, expect, kestrel, require, until
from scope_lib import SECRETS, add_token, secured_cluster, token

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
(node,) = secured_cluster(1, heap="96m")
add_token("leaked", "read")
require(until(lambda: node.call("/v1/status", by="leaked")[0] == 200), "the token is not in force")


def post(link, by, path, body):
    link.sendall(
        f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token(by)}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )


def take(by, waits):
    """Connections, until one is refused."""
    links = []
    while len(links) < 2000:
        link = node.connect()
        post(link, by, "/v1/count", '{"query":{},"consistency":"any"}')
        if not link.recv(65536).startswith(b"HTTP/1.1 200"):
            link.close()
            break
        if waits:
            post(link, by, "/v1/count?timeoutMillis=3600000", '{"query":{},"atLeast":999999999}')
        links.append(link)
    return links


def is_open(link):
    link.setblocking(False)
    try:
        while link.recv(65536):
            pass
    except ssl.SSLWantReadError:
        return True
    except OSError:
        pass
    return False


held = take("leaked", not CONTROL)
require(len(held) > 50, f"only {len(held)} connections")
require(kestrel("token", "revoke", "leaked", "--tokens", f"{SECRETS}/tokens").returncode == 0, "not revoked")
require(until(lambda: node.call("/v1/status", by="leaked")[0] == 401), "the node did not read its tokens")
time.sleep(15)
left = sum(map(is_open, held))
room = len(take("read", False))
print(f"{left} of {len(held)} connections are left, and another token gets {room}")
expect(
    left == 0,
    f"15 s after its revocation a token still holds {left} of its {len(held)} connections, and another gets only {room}",
)
