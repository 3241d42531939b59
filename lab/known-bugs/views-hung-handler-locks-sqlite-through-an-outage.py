"""On SQLite "a handler that hangs keeps out all writers until its transaction is rolled back, after two leases" (docs/views.md).

A handler hangs, and the cluster goes out of reach at the same time, as when the machine loses its network. The application's own
writes to the file must get through again after two leases, 10 s; they are given 45. With CONTROL=1 the cluster stays."""

import sqlite3
import time

from rig import CONTROL, ROOT, cluster, expect, require, until
from views_lib import beside, build_path, compiled, facts_in, log_of, sell, start_java

path, node = compiled(build_path(), beside(__file__)), cluster(1)[0]
start_java("app", path, "Main", node.grpc, f"jdbc:sqlite:{ROOT}/views.db")
facts = lambda: facts_in(log_of("app"))
sell(node, ("SeatSold", ["seat:A1"]))
require(until(lambda: facts().get("handling") == "A1", 90), f"the view does not work: {log_of('app')[-2000:]}")
database = sqlite3.connect(f"{ROOT}/views.db", timeout=1, isolation_level=None)


def writes():
    try:
        database.execute("CREATE TABLE IF NOT EXISTS baskets (fan VARCHAR)")
        database.execute("INSERT INTO baskets VALUES ('ada')")
        return True
    except sqlite3.OperationalError:
        return False


require(until(writes, 20), "the file cannot be written")
sell(node, ("SeatSold", ["seat:hangs"]))
require(until(lambda: facts()["handling"] == "hangs", 30), "the handler was not called")
began = time.time()
if not CONTROL:
    node.kill()
require(not writes(), "the handler holds no lock")
freed = until(writes, 45)
print(
    f"after {time.time() - began:.0f} s the file is {'free' if freed else 'still locked'}; the view: {facts()['status']}"
)
expect(freed, "nine leases after the handler hung, its transaction still keeps out every writer of the file")
