"""Only a view's own transactions may change its tables: "Any other gets an error, also through a foreign key's cascade"
(docs/views.md, Who may write to its tables). So each sale shows once in the live version, whatever other handlers do.

On PostgreSQL, the next version's handler says `sales` where it should say `{sales}`, and then another view's handler deletes a row
to which the view's table refers. Both must be refused. With CONTROL=1 the database is SQLite. Needs PostgreSQL."""

from rig import BASE_PORT, CONTROL, ROOT, cluster, expect, require
from views_lib import Postgres, beside, build_path, compiled, run_main

path, node = compiled(build_path(), beside(__file__)), cluster(1)[0]
url = f"jdbc:sqlite:{ROOT}/views.db?foreign_keys=on" if CONTROL else Postgres(BASE_PORT + 20).url
facts = run_main(path, "Main", node.grpc, url, "run:1")
require(facts["at first"] == "A1 A2", "the view does not work")
expect(
    facts["beside the next version"] == "A1 A2" == facts["beside the other view"],
    f"the live table had A1 A2, then {facts['beside the next version']} beside its next version, and {facts['beside the other view']} beside another view",
)
