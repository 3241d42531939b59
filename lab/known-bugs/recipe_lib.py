"""What the recipe-*.py and console-*.py scripts share: the guides' own commands and Java, the example shop, and a browser."""

import http.client
import json
import os
import re
import shlex
import shutil
import signal
import textwrap
import time
from pathlib import Path

from rig import BASE_PORT, KESTREL, ROOT, kestrel, require, until
from views_lib import HOME, accepts, build_path, log_of, run_main, spawn


def section(document, heading):
    """The text under a heading of a document of the checkout, up to the next heading of that level."""
    found = re.search(
        rf"^(#+) {re.escape(heading)}\n(.*?)(?=^\1 |\Z)",
        Path(f"{HOME}/{document}").read_text(),
        re.MULTILINE | re.DOTALL,
    )
    require(found, f"{document} has no section '{heading}'; this script must follow it")
    return found[2]


def commands_in(text):
    """Its blocks of `kestrel` commands, each a list of commands."""
    blocks = re.findall(r"(?:^    .*\n)+", re.sub(r"```.*?```", "", text, flags=re.DOTALL), re.MULTILINE)
    blocks = [[line.strip() for line in block.replace("\\\n", "").splitlines()] for block in blocks]
    return [block for block in blocks if re.match(r"(\./)?kestrel ", block[0])]


def java_in(text):
    return re.findall(r"^```java\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def as_printed(command, node):
    done = kestrel(*shlex.split(command, comments=True)[1:], "--connect", node.grpc)
    done.said = (done.stdout + done.stderr).strip()
    print(f"$ {' '.join(command.split())}\n[{done.returncode}] {done.said}")
    return done


def set_the_guides_rules(node, *headings):
    for heading in headings:
        for block in commands_in(section("docs/modelling.md", heading)):
            for command in block:
                if " rule set " in command:
                    require(as_printed(command, node).returncode == 0, "a rule of the guide was not set")


def run_statements(node, statements):
    """Runs Java statements that have a `client`. They report with lines such as '@name=value'."""
    with open(f"{ROOT}/Recipe.java", "w") as source:
        source.write(
            textwrap.dedent("""
            import io.kestrel.client.*;
            import io.kestrel.client.decision.*;
            import io.kestrel.model.*;
            import java.time.*;
            import java.util.*;
            public class Recipe { public static void main(String[] words) throws Exception {
            try (KestrelClient client = KestrelClient.connect(words[0])) {
            """)
            + statements
            + "\n}}}\n"
        )
    return run_main(build_path(), f"{ROOT}/Recipe.java", node.grpc)


def step(kind, seat, fan):
    """An event of an order for one seat. Its amounts do no harm to a rule that counts, and serve one that sums."""
    return {"type": kind, "tags": [seat, fan], "amounts": {seat: 1, fan: 1}}


def story(node, tag):
    status, page = node.call("/v1/read", {"query": {"items": [{"tags": [tag]}]}})
    require(status == 200, f"no read: {status} {page}")
    return [
        " ".join([event["type"], *(each for each in event["tags"] if each.startswith("fan:"))])
        for event in page["events"]
    ]


def follow_ups_ended(node, count, seconds=60):
    totals = lambda: node.status().get("details", {}).get("followUps", {})
    require(
        until(lambda: sum(totals().get(end, 0) for end in ("committed", "dropped", "declined")) >= count, seconds),
        "a follow-up did not end",
    )


def ask(port, path, body=None, method=None):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        link.request(
            method or ("GET" if body is None else "POST"),
            path,
            None if body is None else json.dumps(body),
            {"Content-Type": "application/json"},
        )
        return json.loads(link.getresponse().read())
    finally:
        link.close()


class Shop:
    """`kestrel tickets`, on a running cluster."""

    def __init__(self, node):
        self.port = BASE_PORT + 40
        self.url = f"http://127.0.0.1:{self.port}/"
        process = spawn([KESTREL, "tickets", "--connect", node.grpc, "--port", self.port], "shop")
        process.ends_by = signal.SIGTERM
        require(
            until(lambda: self.url in log_of("shop") or process.poll() is not None, 90) and process.poll() is None,
            f"no shop: {log_of('shop')}",
        )

    def __call__(self, path, **form):
        answer = ask(self.port, f"/api/friday{path}", form or None)
        if form:
            print(f"{path} {form}: {answer}")
        return answer


class Browser:
    """A headless Chromium that reaches only 127.0.0.1. It needs chromedriver."""

    def __init__(self):
        require(shutil.which("chromedriver"), "needs chromedriver")
        self.port, self.path = BASE_PORT + 41, "/session"
        driver = spawn(
            ["chromedriver", f"--port={self.port}"],
            "browser",
            env={**os.environ, "TMPDIR": ROOT},
            start_new_session=True,
        )
        driver.send_signal = lambda how: os.killpg(driver.pid, how)  # the browser is in its group
        require(until(lambda: accepts(self.port), 30), "chromedriver did not start")
        flags = [
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--window-size=1400,1000",
            "--no-proxy-server",
            "--disable-background-networking",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ]
        self.path += (
            "/"
            + self._call("", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": flags}}}})["sessionId"]
        )

    def _call(self, path, body):
        value = ask(self.port, self.path + path, body)["value"]
        require(not (isinstance(value, dict) and "error" in value), f"the browser failed: {str(value)[:500]}")
        return value

    def _element(self, selector):
        return "/element/" + next(iter(self._call("/element", {"using": "css selector", "value": selector}).values()))

    def open(self, url):
        self._call("/url", {"url": url})

    def run(self, script, *arguments):
        return self._call("/execute/sync", {"script": script, "args": arguments})

    def text(self, selector):
        return self.run("return document.querySelector(arguments[0]).textContent", selector)

    def click(self, selector):
        self._call(self._element(selector) + "/click", {})

    def type(self, selector, text):
        self._call(self._element(selector) + "/clear", {})
        self._call(self._element(selector) + "/value", {"text": text})

    def console_heading(self, node):
        """What the console of a node says, once it shows a leader."""
        self.open(f"http://{node.http}/")
        require(until(lambda: "leader" in self.text("#members"), 30), f"the console of {node.id} shows no leader")
        time.sleep(2)
        heading = self.text("#health")
        self.open("about:blank")
        return heading
