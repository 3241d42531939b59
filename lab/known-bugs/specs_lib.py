"""What these scripts share: a program of ours that ends with the script, nginx, and just enough protobuf."""

import atexit
import os
import shutil
import socket
import subprocess

from rig import ROOT, require, until

CHILDREN = []


def spawn(*words, **how):
    require(shutil.which(words[0]), f"{words[0]} is not on the PATH")
    CHILDREN.append(subprocess.Popen(list(map(str, words)), **how))
    return CHILDREN[-1]


@atexit.register
def end_children():
    for child in reversed(CHILDREN):
        if child.poll() is None:
            child.terminate()
            try:
                child.wait(10)
            except subprocess.TimeoutExpired:
                child.kill()


def accepts(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def nginx(port, servers):
    """Runs nginx with its own defaults for everything but its files."""
    home = f"{ROOT}/nginx-{port}"
    os.makedirs(home)
    temporary = "".join(
        f"{kind}_temp_path {home}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    with open(f"{home}/conf", "w") as conf:
        conf.write(
            f"daemon off; master_process off; pid {home}/pid; events {{}} http {{ access_log off; {temporary} {servers} }}"
        )
    spawn("nginx", "-e", f"{home}/errors", "-p", home, "-c", f"{home}/conf")
    require(until(lambda: accepts(port), 10), "nginx did not start")
    return f"{home}/errors"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


def fields(data):
    """The (number, value) pairs of a message that has only numbers and bytes."""
    at = 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            at, value, shift = at + 1, value | (data[at] & 127) << shift, shift + 7
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = data[at : at + value], at + value
        yield key >> 3, value
