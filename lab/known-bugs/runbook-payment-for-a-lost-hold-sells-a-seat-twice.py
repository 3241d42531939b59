"""A seat is sold once (B1), a payment commits only for its own hold (F4), and the guides work as printed (O11).

The rules and the Java of "Holds that expire" are taken from docs/modelling.md. The replicas in the second region miss the last three
sales and Ada's hold. The first region is lost, and they are promoted as docs/second-region.md says. Bo holds the same seat and pays,
and other sales go on. Ada is still in the checkout. The application gets a new client with the address list of the new cluster, as
step 5 says, and sends her payment. The new history never had her hold, so the payment must not commit.

The drill is prose, so this script copies it, and must follow the guides when they change. The new client is given the hold's
history once the recipe's section or step 5 speaks of the history. `checkout.accept` may take that as a second argument.
With CONTROL=1 the replicas miss nothing.
"""

import subprocess

from promote_lib import replica_of
from recipe_lib import as_printed, java_in, section, set_the_guides_rules, story
from rig import CONTROL, ROOT, cluster, expect, ready, require, until
from runbook_lib import address_list, caught_up, commit, drill_step, promote_all, send
from views_lib import build_path, facts_in, log_of, start_java

recipe = section("docs/modelling.md", "Holds that expire")
require(java_in(recipe) and '"seat:gig/A1"' in java_in(recipe)[0], "the guide's hold has changed; this script must follow it")
pinned = "history" in recipe + drill_step("the applications")
seat = "seat:gig/A1"

voters = cluster(3, heap="256m")
replicas = [replica_of(voters) for _ in range(3)]
require(ready(*replicas), "the replicas are not ready")
set_the_guides_rules(voters[0], "Rules")
caught_up(replicas, commit(voters[0], "SeatSold", "seat:gig/Z1", "fan:zoe"))
if not CONTROL:
    for replica in replicas:
        replica.stop()
for number in range(3):
    commit(voters[0], "SeatSold", f"seat:gig/B{number}", f"fan:b{number}")

with open(f"{ROOT}/Shop.java", "w") as source:
    source.write("""
import io.kestrel.client.*;
import io.kestrel.client.decision.*;
import io.kestrel.model.*;
import java.time.*;
import java.util.*;
public class Shop {
    static class Checkout {
        Append payment;
        void accept(Append open, Object... history) { payment = open; }
    }
    public static void main(String[] words) throws Exception {
        Duration holdTime = Duration.ofMinutes(10);
        Checkout checkout = new Checkout();
        UUID heldIn_;
        try (KestrelClient client = KestrelClient.connect(words[0])) {
            RECIPE
            heldIn_ = client.history().orElseThrow();
        }
        System.out.println("@held=" + (checkout.payment != null));
        try (KestrelClient client = KestrelClient.builder(List.of(new Scanner(System.in).nextLine()))PINNING.build()) {
            System.out.println("@payment=" + client.append(checkout.payment));
        }
    }
}""".replace("PINNING", ".history(heldIn_)" if pinned else "").replace("RECIPE", java_in(recipe)[0]))
shop = start_java("shop", build_path(), f"{ROOT}/Shop.java", address_list(voters[0]), stdin=subprocess.PIPE, text=True)
until(lambda: "held" in facts_in(log_of("shop")) or shop.poll() is not None)
require(facts_in(log_of("shop")).get("held") == "true", f"no hold: {log_of('shop')[-2000:]}")
if CONTROL:
    caught_up(replicas, 5)

for voter in voters:
    voter.kill()
promote_all(replicas, "--keep-rules")
node = replicas[0]
status, held = send(node, "SeatHeld", seat, "fan:bo")
require(status == (412 if CONTROL else 200), f"Bo's hold got {status} {held}")
if status == 200:
    commit(node, "SeatPaid", seat, "fan:bo", condition=[{"query": {"items": [{"tags": [seat]}]}, "tolerate": 1}])
for number in range(3):
    commit(node, "SeatSold", f"seat:gig/C{number}", f"fan:c{number}")

shop.communicate(address_list(node) + "\n", timeout=60)
answer = facts_in(log_of("shop")).get("payment")
require(answer, f"the payment got no answer: {log_of('shop')[-2000:]}")
events = story(node, seat)
print(f"Ada's payment: {answer}\n{seat}: {events}")
as_printed("kestrel rule check", node)
paid = [event for event in events if event.startswith("SeatPaid")]
expect(len(paid) == 1, f"one history has {events} on one seat. The payment for the lost hold got {answer}")
