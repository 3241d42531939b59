"""docs/views.md gives a recipe: discard the parked events that have a failure, and retry the rest. Run from a transactional
method of a Spring application, it must apply the good events, or throw. It must not record a failure against one, since the
recipe's next run then gives that event up for good. Needs Maven, to fetch Spring."""
from client_lib import java_with, lone_node
from rig import ROOT, expect, require

folder = "integrations/spring/src/main/java/io/kestrel/spring"
facts = java_with(["org.springframework:spring-jdbc:6.2.19", "org.springframework:spring-context:6.2.19"],
                  [f"{folder}/KestrelViews.java", f"{folder}/SpringTransactions.java", f"{folder}/View*.java"], __file__, lone_node().grpc, f"jdbc:sqlite:{ROOT}/views.db")
require(facts["parked at first"] == "3", "nothing was parked")
expect(facts["rows"] == "[good1, good2]", f"good events were discarded; the view has {facts['rows']}")
