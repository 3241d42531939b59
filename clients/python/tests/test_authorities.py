"""The authority's file, as tools and people write it."""

import codecs
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

import kestrel_client as k


def self_signed(folder: Path, name: str, subject: str = "IP:127.0.0.1") -> tuple[bytes, bytes]:
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout k -out c"
    subprocess.run([*command.split(), "-addext", f"subjectAltName={subject}"], cwd=folder, check=True)
    return (folder / "k").read_bytes(), (folder / "c").read_bytes()


def test_authorities_may_be_joined_without_newlines_and_with_byte_order_marks(tmp_path: Path) -> None:
    _, other = self_signed(tmp_path, "other")
    key, own = self_signed(tmp_path, "own")
    server = grpc.server(ThreadPoolExecutor(1))
    address = f"127.0.0.1:{server.add_secure_port('127.0.0.1:0', grpc.ssl_server_credentials([(key, own)]))}"
    server.start()
    (tmp_path / "ca.pem").write_bytes(
        b"".join(codecs.BOM_UTF8 + pem.strip().replace(b"\n", b"\r\n") for pem in (other, own))
    )
    try:
        with k.Client(address, tls=tmp_path / "ca.pem") as client:
            grpc.channel_ready_future(client._channel(address)).result(timeout=60)
    finally:
        server.stop(0)


def test_one_host_of_a_name_needs_a_certificate_only_for_the_name(tmp_path: Path) -> None:
    key, own = self_signed(tmp_path, "own", "DNS:voters.test")
    server = grpc.server(ThreadPoolExecutor(1))
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key, own)]))
    server.start()
    try:
        with k.Client(f"voters.test:{port}", tls=tmp_path / "c") as client:
            grpc.channel_ready_future(client._channel(f"voters.test:{port} at 127.0.0.1")).result(timeout=60)
    finally:
        server.stop(0)


def test_a_file_with_no_certificate_in_pem_is_refused_at_once(tmp_path: Path) -> None:
    key, pem = self_signed(tmp_path, "own")
    for wrong in (key, pem.decode().encode("utf-16"), ssl.PEM_cert_to_DER_cert(pem.decode())):
        (tmp_path / "ca.pem").write_bytes(wrong)
        with pytest.raises(ValueError, match="no certificate in PEM"):
            k.Client("127.0.0.1:1", tls=tmp_path / "ca.pem")
