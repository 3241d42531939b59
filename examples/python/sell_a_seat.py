"""Sells one seat through UmaDB's Python client: pip install umadb, start ./kestrel up, and run this."""

import sys
from uuid import uuid4

from umadb import AppendCondition, Client, Event, IntegrityError, Query, QueryItem

client = Client(sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:50051")
seat = f"seat:{uuid4()}"
sales = Query(items=[QueryItem(types=["SeatSold"], tags=[seat])])

# Both fans look, and both find the seat free.
found, head = client.read(query=sales).collect_with_head()
assert not found

for fan in ["ada", "bo"]:
    sale = Event(event_type="SeatSold", data=b"{}", tags=[seat, f"fan:{fan}"], uuid=uuid4())
    try:
        position = client.append([sale], AppendCondition(fail_if_events_match=sales, after=head))
        print(f"sold to {fan} at position {position}")
    except IntegrityError:
        print(f"{fan} was too late")
