"""After a restore or an accepted loss, a view stops and says so (docs/views.md).

A view has a parked event. The cluster is restored, and the application restarts while it cannot be reached yet, and calls
retryParked(). The view must stop, and must not apply anything of the new log. The program waits for the last new sale by
its cursor, since a bare position is refused after a restore.
"""

import time

from client_lib import back_up, lone_node, restore, run_java
from rig import ROOT, expect, require

node = lone_node()


def sell(*seats: str) -> int:
    """Returns the cursor of the last sale."""
    for seat in seats:
        status, answer = node.call("/v1/append", {"events": [{"type": "SeatSold", "tags": [f"seat:{seat}"]}]})
        require(status == 200, "no append")
    return int(answer["cursor"])


def thaw_soon() -> None:
    time.sleep(1)
    node.thaw()


sell("kept")
back_up(node)
sell("poison", "lost1", "lost2")
database = f"jdbc:sqlite:{ROOT}/views.db"
require(run_java(__file__, node.grpc, database, "before")["parked"] == "1", "nothing was parked")

restore(node)
last = sell("new1", "new2", "new3", "new4")
node.freeze()
facts = run_java(__file__, node.grpc, database, "after", last, steps=[("retrying", thaw_soon)])
expect(
    facts["state"] == "STOPPED" and facts["await"] == "false" and "new" not in facts["rows"],
    f"after a restore the view is {facts['state']}, await gives {facts['await']}, and it holds {facts['rows']}",
)
