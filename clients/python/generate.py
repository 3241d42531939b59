"""Regenerates src/kestrel_client/_proto from the API's .proto files.

Run it with grpcio-tools==1.71.0. Generated code needs a protobuf runtime as new as its generator, so a newer generator
would raise what every application must install.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
PROTOS = HERE / "../../api/protocol/src/main/protobuf"

with tempfile.TemporaryDirectory() as out:
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{PROTOS}", f"--python_out={out}", f"--pyi_out={out}"]
    subprocess.run([*protoc, *(f"kestrel/v1/{name}.proto" for name in ("store", "admin", "consumers"))], check=True)
    for file in Path(out, "kestrel/v1").iterdir():
        text = file.read_text().replace("from kestrel.v1 import", "from . import")
        text = text.replace(f"'kestrel.v1.{file.stem}'", f"'kestrel_client._proto.{file.stem}'")
        (HERE / "src/kestrel_client/_proto" / file.name).write_text(text)
