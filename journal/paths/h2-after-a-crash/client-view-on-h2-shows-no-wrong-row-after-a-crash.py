"""In place of client-view-on-h2-is-not-exactly-once-after-a-crash, with its workload, its crashes and its timing.
Run it with PYTHONPATH=lab/known-bugs from the project's root.

That script takes a reader's error for a failure to set up. Here a reader of a crashed file must get either exactly the events
up to the checkpoint, or the error that the view must be rebuilt. Beyond that script, the view is then started on the first
copy and on each whose own tables (sales_v1, recent_v1) are torn. It must be refused or right, and with rebuildAfterACrash()
it must be right. At least one copy must be torn, or nothing was shown.
The same holds for a reader of those tables. With RAW=1 torn tables count as the bug even behind their guards."""
import client_lib
from client_lib import *

client_lib.java = lambda *words, timeout: java(*words, timeout=480)  # the rebuilds follow the crashes

node = lone_node()
images = f"{ROOT}/images"
os.makedirs(images)


def crash_many_times():
    with open(f"{ROOT}/signals/pid") as file:
        pid = int(file.read())
    end, count, last = time.time() + 110, 0, None
    while time.time() < end and not os.path.exists(f"{ROOT}/signals/found"):
        time.sleep(0.05)
        if last == os.stat(f"{ROOT}/views.mv.db").st_mtime_ns or len(os.listdir(images)) > 3:
            continue
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02)
        last = os.stat(f"{ROOT}/views.mv.db").st_mtime_ns
        shutil.copy(f"{ROOT}/views.mv.db", f"{ROOT}/copy")
        os.kill(pid, signal.SIGCONT)
        count += 1
        os.rename(f"{ROOT}/copy", f"{images}/{count}.mv.db")


facts = run_java(__file__, node.grpc, f"jdbc:h2:{ROOT}/views" + os.environ.get("H2_SETTINGS", ""), images, steps=[("running", crash_many_times)])
require("refused" not in facts, "the view did not start")
expect("wrong" not in facts, f"after crash {facts['crashes']}: {facts.get('wrong')}")
expect(not os.environ.get("RAW") or facts["torn"] == "0", "a reader of the version's own tables gets a part of a transaction")
require(int(facts["crashes"]) > 100, "too few crashes")
require(int(facts["torn"]) > 0, "no crash tore a transaction")
