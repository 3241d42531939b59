"""A running application in each client's language."""

import atexit
import glob
import os
import queue
import subprocess
import sys
import threading
from pathlib import Path

from client_lib import typescript_client
from rig import KESTREL, ROOT, kestrel, require


class Application:
    """A process with one client. To 'read SEAT' it answers the number of sales and the head. To 'sell SEAT BUYER AFTER' it
    answers 'committed', or whatever else it got."""

    LANGUAGES = ("Java", "Python", "TypeScript")
    _typescript = None

    PYTHON = """
import sys
from kestrel_client import *
with Client(sys.argv[1]) as client:
    print("@started", flush=True)
    for line in sys.stdin:
        verb, seat, *more = line.split()
        try:
            if verb == "read":
                page = client.read(Query.of(tags=seat))
                answer = f"{len(page.events)} {page.head}"
            else:
                client.append(Event("SeatSold", [seat], more[0]), condition=[Clause(Query.of(tags=seat), after=int(more[1]))])
                answer = "committed"
        except KestrelError as error:
            answer = f"{type(error).__name__}: {error}"
        print("@" + answer, flush=True)
"""
    TYPESCRIPT = """
import { createInterface } from "node:readline";
const { Kestrel } = await import(process.argv[1]);
const kestrel = new Kestrel(process.argv[2]);
console.log("@started");
for await (const line of createInterface({ input: process.stdin })) {
  const [verb, seat, buyer, after] = line.split(" ");
  const query = { tags: [seat] };
  const answer = verb === "read"
    ? kestrel.read(query).then((page) => `${page.events.length} ${page.head}`)
    : kestrel.append({ type: "SeatSold", tags: [seat], data: buyer }, { condition: { query, after: Number(after) } })
        .then((result) => result.kind === "committed" ? result.kind : `${result.kind}: ${result.message ?? ""}`);
  console.log("@" + await answer.catch(String));
}
kestrel.close();
"""

    @classmethod
    def build(cls):
        """It needs npm and its registry, or KESTREL_TS_CLIENT."""
        cls._typescript = cls._typescript or os.path.abspath(typescript_client())

    def __init__(self, language, addresses):
        home = os.path.dirname(KESTREL)
        if language == "Java":
            jdk = os.environ.get("KESTREL_JAVA_HOME") or kestrel("jdk").stdout.strip()
            lib = max(
                glob.glob(f"{home}/lib")
                or [
                    at
                    for at in glob.glob(f"{home}/.build/*")
                    if os.path.basename(at).isdigit()
                ],
                key=os.path.getmtime,
            )
            words = [
                f"{jdk}/bin/java",
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                f"{lib}/*:{lib}/lab/*",
                os.path.splitext(os.path.abspath(__file__))[0] + ".java",
            ]
        elif language == "Python":
            words = [sys.executable, "-B", "-c", self.PYTHON]
        else:
            self.build()
            words = [
                "node",
                "--input-type=module",
                "-e",
                self.TYPESCRIPT,
                self._typescript,
            ]
        self.language, self.answers, self.log = (
            language,
            queue.Queue(),
            f"{ROOT}/{language}.log",
        )
        self.process = subprocess.Popen(
            [*words, addresses],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=os.open(self.log, os.O_WRONLY | os.O_CREAT),
            text=True,
            env={**os.environ, "PYTHONPATH": f"{home}/clients/python/src"},
        )
        atexit.register(self.process.kill)
        threading.Thread(target=self._listen, daemon=True).start()
        self._next()

    def _listen(self):
        for line in self.process.stdout:
            if line.startswith("@"):
                self.answers.put(line[1:].strip())
        self.answers.put(None)

    def _next(self):
        answer = self.answers.get(timeout=60)
        require(
            answer is not None,
            f"the program in {self.language} has ended: {Path(self.log).read_text()[-1500:]}",
        )
        return answer

    def __call__(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return self._next()
