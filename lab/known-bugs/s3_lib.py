"""A stand-in bucket on loopback. The keys are fixed and the endpoint is given, so the library looks nowhere else for either."""

import http.client
import http.server
import os
import subprocess
import tempfile
import threading
import time
import urllib.parse

from rig import BASE_PORT, KESTREL, ROOT, cluster, require, until
from specs_lib import spawn

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version, objects = "HTTP/1.1", {}
    place = f"s3://bucket/tickets?endpoint=http://127.0.0.1:{BASE_PORT + 20}"
    objection, ahead_seconds = staticmethod(lambda request: None), 0

    def date_time_string(self, timestamp=None):
        return super().date_time_string(time.time() + Bucket.ahead_seconds)

    def outcome(self, key, asked, sent):
        if refusal := Bucket.objection(self):
            return refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>".encode()
        if self.command == "PUT":
            self.objects[key] = sent
            return 200, b""
        if self.command == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if "list-type" in asked:
            under = asked.get("prefix", "")
            names = {
                under + "".join(name[len(under) :].partition("/")[:2])
                for name in list(self.objects)
                if name.startswith(under)
            }
            rows = [
                f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
                if name[-1] == "/"
                else f"<Contents><Key>{name}</Key></Contents>"
                for name in sorted(names)
                if name > asked.get("start-after", "")
            ]
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(rows)}</ListBucketResult>".encode()
        if key not in self.objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        first, last = map(int, self.headers["Range"].split("=")[1].split("-"))
        return 206, self.objects[key][first : last + 1]

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        status, body = self.outcome(
            urllib.parse.unquote(url.path).removeprefix("/bucket/"),
            dict(urllib.parse.parse_qsl(url.query)),
            self.rfile.read(int(self.headers.get("Content-Length", 0))),
        )
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def filled_bucket(events=5):
    """Leaves an archive of so many events in the bucket, and no node running."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 20), Bucket)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    node = cluster(1, "--archive", Bucket.place, "--archive-interval-ms", 300)[0]
    require(all(node.append(f"order-{number}") for number in range(events)), "an append failed")
    require(
        until(lambda: node.status().get("details", {}).get("archive", {}).get("position") == events, 40),
        "nothing was archived",
    )
    time.sleep(1)
    node.stop()


def restored(seconds):
    """Returns the exit code, or None if it still waits, and what it has said."""
    with open(f"{ROOT}/restore.log", "w+") as log:
        child = spawn(
            KESTREL, "restore", Bucket.place, "--data", tempfile.mkdtemp(dir=ROOT), stdout=log, stderr=subprocess.STDOUT
        )
        until(lambda: child.poll() is not None, seconds)
        log.seek(0)
        return child.poll(), log.read().strip()
