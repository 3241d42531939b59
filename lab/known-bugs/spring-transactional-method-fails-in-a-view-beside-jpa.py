"""In a view's handler, "a transactional method on that same DataSource joins the view's transaction" (docs/spring.md).

The method uses only a JdbcTemplate. The application merely has spring-boot-starter-data-jpa among its dependencies; with
CONTROL=1 it has not. Needs Maven, to fetch Spring."""

from rig import BASE_PORT, CONTROL, cluster, expect
from spring_lib import with_spring
from views_lib import Postgres, libraries, run_main, sell

path, node = with_spring(__file__), cluster(1)[0]
if not CONTROL:
    path += ":" + libraries("jpa", "org.springframework.boot:spring-boot-starter-data-jpa:3.5.16")
database = Postgres(BASE_PORT + 20)
for seat in "A1", "A2", "A3":
    sell(node, ("SeatSold", [f"seat:{seat}"]))
facts = run_main(
    path,
    "shop.Shop",
    f"--kestrel.connect={node.grpc}",
    f"--spring.datasource.url={database.url}",
    "--spring.jmx.enabled=true",
    timeout=240,
)
expect(
    facts["rows"] == "3",
    f"the view shows {facts['rows']} of 3 sound sales and has parked {facts['parked']}, with health {facts['health']}",
)
