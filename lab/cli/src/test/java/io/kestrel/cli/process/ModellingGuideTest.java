package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.TagBalance;
import io.kestrel.tickets.Audit;
import io.kestrel.tickets.AuditReport;
import io.kestrel.tickets.Booking;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.SeatMap;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The examples in the guide to modelling are this code. They and the worked example keep the three rules. */
class ModellingGuideTest extends RealProcessTest {
    private static final Duration SHORT = Duration.ofMillis(50);
    private static final Duration LONG = Duration.ofHours(1);

    private final Guide guide = new Guide("docs/modelling.md");

    record Hold(String id, List<String> seats, List<String> otherTags) {
        Append take(Duration time) {
            return Append.of(events("SeatHeld")).followedBy(expiry(time)).withKey("hold/" + id);
        }

        Append pay() {
            return end(events("SeatPaid")).withKey("hold/" + id + "/pay");
        }

        Append release() {
            return end(events("SeatReleased")).withKey("hold/" + id + "/release");
        }

        Append replaceWith(Hold next, Duration time) {
            List<Event> both = new ArrayList<>(events("SeatReleased"));
            both.addAll(next.events("SeatHeld"));
            return end(both).followedBy(next.expiry(time)).withKey("hold/" + next.id());
        }

        Append refund() {
            return once(events("SeatRefunded"), own("SeatPaid"), own("SeatRefunded"))
                    .withKey("hold/" + id + "/refund");
        }

        private FollowUp expiry(Duration time) {
            return FollowUp.after(time, events("SeatReleased")).unless(own("SeatPaid", "SeatReleased"));
        }

        private Append end(List<Event> events) {
            return once(events, own("SeatHeld"), own("SeatPaid", "SeatReleased"));
        }

        // The condition says that nothing has followed the step before. The limit says that the log has that step.
        private Append once(List<Event> events, Query before, Query following) {
            return Append.of(events)
                    .onlyIf(Clause.noneEver(following))
                    .within(Limit.atMost(seats.size(), before).less(following));
        }

        private Query own(String... types) {
            return Query.of(new Query.Item(List.of(types), List.of("hold:" + id)));
        }

        private List<Event> events(String type) {
            List<Event> events = new ArrayList<>();
            for (String seat : seats) {
                List<String> tags = new ArrayList<>(List.of(seat, "hold:" + id));
                tags.addAll(otherTags);
                events.add(Event.of(type, tags, Data.EMPTY));
            }
            return events;
        }
    }

    record NamedHold(Hold hold, String paidType) {
        Append take(Duration time) {
            return Append.of(hold.events("SeatHeld")).followedBy(expiry(time)).withKey("hold/" + hold.id());
        }

        Append pay() {
            return end(hold.events(paidType)).withKey("hold/" + hold.id() + "/pay");
        }

        Append release() {
            return end(hold.events("SeatReleased")).withKey("hold/" + hold.id() + "/release");
        }

        Append refund() {
            return hold.once(hold.events("SeatRefunded"), hold.own(paidType), hold.own("SeatRefunded"))
                    .withKey("hold/" + hold.id() + "/refund");
        }

        private FollowUp expiry(Duration time) {
            return FollowUp.after(time, hold.events("SeatReleased")).unless(hold.own(paidType, "SeatReleased"));
        }

        private Append end(List<Event> events) {
            return hold.once(events, hold.own("SeatHeld"), hold.own(paidType, "SeatReleased"));
        }
    }

    @Test
    void renamingThePaymentWhileReleasesArePendingFreesNoPaidSeat() {
        KestrelClient client = startWithTheRules(1);
        Hold beforeTheChange = hold("ada", "A1");
        var old = new NamedHold(beforeTheChange, "SeatPaid");
        var renamed = new NamedHold(hold("bo", "A2"), "OrderPaid");
        var unpaid = new NamedHold(hold("cy", "A3"), "OrderPaid");
        // What the guide warns of. Its release asks about the old name.
        Hold careless = hold("di", "A4");
        // Nothing comes between the members of a group, so each payment comes while its release is pending.
        List<Append> members = List.of(
                beforeTheChange.take(SHORT),
                old.pay(),
                renamed.take(SHORT),
                renamed.pay(),
                unpaid.take(SHORT),
                careless.take(SHORT),
                new NamedHold(careless, "OrderPaid").pay());
        client.append(new Group(Condition.NONE, members)).forEach(RealProcessTest::committed);

        await("every end", () -> kestrel("status").out().contains("0 pending, 2 committed, 2 dropped"));
        assertThat(committed(client.append(old.take(SHORT))).duplicate()).isTrue();
        for (NamedHold paid : List.of(old, renamed)) {
            String seat = paid.hold().seats().getFirst().replace("seat:gig/", "");
            assertThat(client.append(paid.release())).isInstanceOf(Conflict.class);
            assertThat(client.append(hold("ed", seat).take(LONG))).isInstanceOf(Declined.class);
            sendTwice(client, paid.refund(), hold("ed", seat).take(LONG));
        }
        assertThat(client.append(unpaid.pay())).isInstanceOf(Conflict.class);
        sendTwice(client, hold("ed", "A3", "A4").take(LONG));
    }

    @Test
    void everyExampleIsInThisFile() {
        String source = Guide.read(Path.of("src/test/java/io/kestrel/cli/process/ModellingGuideTest.java"));
        // A record is a member here, apart from the statements that follow it in the guide.
        for (String example : guide.without(ForgettingTest.SECTION).fenced("java"))
            assertThat(example.split("(?m)(?<=^}$)"))
                    .allSatisfy(part -> assertThat(source).containsIgnoringWhitespaces(part));
    }

    @Test
    void noLateStepOfAnExpiredHoldTouchesTheNextBuyersSeat() {
        KestrelClient client = startWithTheRules(1);
        Duration holdTime = SHORT;
        List<Append> payments = new ArrayList<>();
        Consumer<Append> checkout = payments::add;

        Hold hold = new Hold(Keys.next(), List.of("seat:gig/A1"), List.of("fan:ada", "promo:VIP"));
        if (client.append(hold.take(holdTime)) instanceof AppendResult.Committed) checkout.accept(hold.pay());

        awaitReleases(client, 1);
        Hold bos = hold("bo", "A1");
        sendTwice(client, hold("ada", "Z9").take(LONG), bos.take(LONG), bos.pay());
        assertThat(committed(client.append(hold.take(holdTime))).duplicate()).isTrue();
        for (Append late : List.of(payments.getFirst(), hold.release(), hold.replaceWith(hold("ada", "A1"), SHORT)))
            assertThat(client.append(late)).isInstanceOf(Conflict.class);
        assertThat(client.append(hold.refund())).isInstanceOf(Declined.class);
        audit(client, 1, 1);
    }

    @Test
    void theBestAvailableSeatsAreHeldPaidForAndOnTheMap() {
        KestrelClient client = startWithTheRules(1);
        sendTwice(client, hold("bo", "A1").take(LONG));
        Duration holdTime = LONG;
        Consumer<Append> checkout = payment -> sendTwice(client, payment);
        List<String> map = new ArrayList<>();

        client.admin()
                .setPool(new Pool("gig", "one-a-seat", List.of(List.of("seat:gig/A1", "seat:gig/A2", "seat:gig/A3"))));

        String id = Keys.next();
        Event held = Event.of("SeatHeld", "hold:" + id, "fan:ada").forEachPicked();
        Event released = Event.of("SeatReleased", "hold:" + id, "fan:ada").forEachPicked();
        Query ended = Query.of(new Query.Item(List.of("SeatPaid", "SeatReleased"), List.of("hold:" + id)));
        Append bestTwo = Append.of(held)
                .picking(Pick.of(2, "gig"))
                .followedBy(FollowUp.after(holdTime, released).unless(ended))
                .withKey("hold/" + id);
        if (client.append(bestTwo) instanceof AppendResult.Committed done)
            checkout.accept(new Hold(id, done.picked(), List.of("fan:ada")).pay());

        try (Balances taken = client.balances(BalanceQuery.of("one-a-seat", "seat:gig/"))) {
            for (TagBalance seat : taken) map.add(seat.tag());
        }

        assertThat(map).containsExactly("seat:gig/A1", "seat:gig/A2", "seat:gig/A3");
        assertThat(committed(client.append(bestTwo)).picked()).containsExactly("seat:gig/A2", "seat:gig/A3");
        audit(client, 1, 2);
    }

    @Test
    void aProlongedHoldIsPaidForOrRunsOutInItsTurn() {
        KestrelClient client = startWithTheRules(1);
        Hold first = hold("ada", "A1", "A2");
        Hold second = hold("ada", "A1", "A2");
        sendTwice(client, first.take(LONG), first.replaceWith(second, LONG));
        assertThat(client.append(hold("bo", "A2").take(LONG))).isInstanceOf(Declined.class);
        assertThat(client.append(first.pay())).isInstanceOf(Conflict.class);
        sendTwice(client, second.pay());
        assertThat(client.append(second.release())).isInstanceOf(Conflict.class);

        Hold bos = hold("bo", "A2");
        sendTwice(client, second.refund(), bos.take(LONG), bos.replaceWith(hold("bo", "A2"), SHORT));
        awaitReleases(client, 4);
        audit(client, 0, 0);
    }

    @Test
    void anotherServicesEventNeitherStrandsAHoldNorFailsItsPayment() {
        KestrelClient client = startWithTheRules(1);
        Hold unpaid = hold("ada", "A1");
        Hold paid = hold("bo", "A2");
        // Nothing comes between the members of a group, so the price changes before the hold runs out.
        List<Append> members = List.of(
                unpaid.take(SHORT),
                Append.of(unpaid.events("SeatRepriced")),
                paid.take(LONG),
                Append.of(paid.events("SeatRepriced")));
        client.append(new Group(Condition.NONE, members)).forEach(RealProcessTest::committed);

        awaitReleases(client, 1);
        sendTwice(client, paid.pay());
        audit(client, 0, 1);
    }

    @Test
    void theBoxOfficeAndItsMapPassOverAnotherServicesEvents() throws InterruptedException {
        start(1);
        KestrelClient client = client();
        BoxOffice office = new BoxOffice(client.async(), Rules.STANDARD).withHoldTime(Duration.ofSeconds(3));
        committed(client.append(Append.of(Event.of("SeatRepriced", "seat:gig/A1", "show:gig"))));
        book(office, "ada", "A1");
        committed(client.append(Append.of(Event.of("SeatRepriced", "seat:gig/A1", "show:gig"))));
        awaitReleases(client, 1);

        assertThat(office.sell(Order.of("bo", "gig", "A1")).join()).isInstanceOf(Outcome.Accepted.class);
        Position issued = committed(client.append(Append.of(Event.of("TicketIssued", "seat:gig/A1", "show:gig"))))
                .last();
        try (SeatMap map = SeatMap.follow(client, "gig")) {
            assertThat(map.awaitThrough(issued, PATIENCE)).isTrue();
            assertThat(map.stateOf("A1")).isEqualTo(SeatMap.State.SOLD);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void bothCheckoutsCarryOnAfterAVouch() {
        KestrelClient client = startWithTheRules(3);
        BoxOffice office = new BoxOffice(client.async(), Rules.STANDARD);
        Hold adas = hold("ada", "A1");
        sendTwice(client, adas.take(LONG));
        Booking toPay = book(office, "bo", "A2");
        List<LocalNode> left = cluster.allBut(cluster.leader());
        left.getFirst().kill();
        // The last commit before the power cut, of which the one follower that has it is killed before it hears.
        Booking toRelease = book(office, "cy", "A3");

        left.getLast().kill();
        cluster.voters().forEach(LocalNode::kill);
        left.forEach(LocalNode::loseSeal);
        left.forEach(LocalNode::start);
        left.forEach(voter -> voter.await(
                "advice", status -> String.valueOf(status.waitingFor()).contains("--all")));
        kestrel("member", "vouch", "--all").succeeded();

        sendTwice(client, adas.take(LONG), adas.pay());
        committed(office.pay(toPay).join());
        committed(new BoxOffice(client().async(), Rules.STANDARD)
                .release(toRelease)
                .join());
        audit(client, 0, 2);
    }

    @Test
    void afterARestoreOnlyTheHoldsThatSurvivedHaveANextStep() {
        KestrelClient before = startWithTheRules(1);
        BoxOffice officeBefore = new BoxOffice(before.async(), Rules.STANDARD);
        Hold kept = hold("ada", "K1");
        sendTwice(before, kept.take(LONG));
        Booking keptBooking = book(officeBefore, "ada", "K2");
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        Hold lost = hold("ada", "A1");
        sendTwice(before, hold("cy", "C1", "C2", "C3", "C4").take(LONG), lost.take(LONG));
        Booking lostBooking = book(officeBefore, "ada", "A2");
        before.close();
        cluster.close();
        Path restored = dir.resolve("restored");
        CommandRun.of(
                        "restore",
                        backup,
                        "--dir",
                        restored.toString(),
                        "--base-port",
                        "0",
                        "--parent-dead",
                        "--keep-rules")
                .succeeded();
        start(ClusterOptions.in(restored).light());

        KestrelClient client = client();
        BoxOffice office = new BoxOffice(client.async(), Rules.STANDARD);
        Hold bos = hold("bo", "A1", "A2");
        sendTwice(
                client, bos.take(LONG), bos.pay(), hold("di", "D1", "D2", "D3").take(LONG));
        for (Append step : List.of(
                lost.pay(), lost.release(), lost.replaceWith(hold("ada", "A1"), LONG), lost.refund(), lost.take(LONG)))
            assertThat(client.append(step)).isInstanceOf(Declined.class);
        assertThat(office.pay(lostBooking).join()).isInstanceOf(Invalid.class);
        sendTwice(client, kept.pay());
        committed(office.pay(keptBooking).join());
        audit(client, 3, 4);
    }

    @Test
    void standingTicketsArePaidByCardBeforeADeadlineAndCountTowardsTheSix() {
        KestrelClient client = startWithTheRules(1);

        client.append(Append.of(Event.of("CardLoaded", "card:9").withAmount("card:9", 10_000)));

        Limit floor = Limit.atMost(5_000, Query.typeAndTags("StandingSold", "floor:gig"))
                .summing();
        Event ticket = Event.of("StandingSold", "floor:gig", "fan:ada").withAmount("floor:gig", 1);
        Event charge = Event.of("CardCharged", "card:9", "fan:ada").withAmount("card:9", 7_500);
        Append order = Append.of(ticket, ticket, ticket, charge).within(floor);

        Instant heldSince = Instant.now();
        AppendResult paid = client.append(order.notAfter(heldSince.plus(Duration.ofMinutes(5))));

        committed(paid);
        assertThat(client.append(order.withKey("again")))
                .isInstanceOf(Declined.class)
                .asString()
                .contains("cards");
        assertThat(client.append(hold("ada", "A1", "A2", "A3", "A4").take(LONG)))
                .isInstanceOf(Declined.class);
        sendTwice(client, hold("ada", "A1").take(LONG));
        committed(client.append(Append.of(Event.of("CardLoaded", "card:9").withAmount("card:9", 10_000))));
        assertThat(client.append(order.withKey("7")))
                .isInstanceOf(Declined.class)
                .asString()
                .contains("six-a-fan");
        assertThat(client.sum(floor.taken())).isEqualTo(3);
        audit(client, 1, 0);
    }

    @Test
    void theRefundOfAPaidHoldMakesRoomForOneUseOfTheCode() {
        start(1);
        KestrelClient client = client();
        List<String> code = List.of("promo:VIP");
        Limit uses = Limit.atMost(10_000, Query.of(new Query.Item(List.of("SeatHeld", "SeatSold"), code)))
                .less(Query.of(new Query.Item(List.of("SeatReleased", "SeatRefunded"), code)));

        committed(client.append(Append.of(Collections.nCopies(9_999, Event.of("SeatSold", "promo:VIP")))));
        Hold adas = hold("ada", "A1");
        sendTwice(client, adas.take(LONG).within(uses), adas.pay());
        assertThat(client.append(hold("bo", "B1").take(LONG).within(uses))).isInstanceOf(Declined.class);

        sendTwice(client, adas.refund());
        assertThat(client.append(adas.refund().withKey("another"))).isInstanceOf(Conflict.class);

        committed(client.append(hold("bo", "B1").take(LONG).within(uses)));
        assertThat(client.append(hold("bo", "B2").take(LONG).within(uses))).isInstanceOf(Declined.class);
    }

    @Test
    void aMisspeltTypeTagOrPrefixIsNamed() {
        start(1);
        committed(client().append(sale("A1", "ada")));

        assertThat(type("kestrel rule set type --tag-prefix fan: --taken SeatSold,SeatSlod --at-most 6")
                        .err())
                .contains("type: no event has the type SeatSlod.");
        type("kestrel rule set tag --tag fan:adda --taken SeatSold --at-most 6");
        type("kestrel rule set prefix --tag-prefix fna: --taken SeatSold --at-most 6");

        assertThat(type("kestrel rule check").err())
                .contains(
                        "type: no event has the type SeatSlod.",
                        "type: tags under its prefix: 1.",
                        "tag: no event has the tag fan:adda.",
                        "prefix: tags under its prefix: 0.")
                .doesNotContain("SeatSold");
    }

    private KestrelClient startWithTheRules(int nodes) {
        start(nodes);
        guide.commands()
                .filter(command -> command.startsWith("kestrel rule set "))
                .forEach(this::type);
        return client();
    }

    private CommandRun type(String command) {
        return kestrel(command.replace("kestrel ", "").split(" +")).succeeded();
    }

    private static Hold hold(String fan, String... seats) {
        return new Hold(
                Keys.next(), Stream.of(seats).map("seat:gig/"::concat).toList(), List.of("fan:" + fan, "promo:VIP"));
    }

    private static Booking book(BoxOffice office, String fan, String seat) {
        Order order = Order.of(fan, "gig", seat);
        Outcome<Refusal> outcome = office.hold(order).join();
        assertThat(outcome).isInstanceOf(Outcome.Accepted.class);
        return office.booking(
                order, ((Outcome.Accepted<Refusal>) outcome).committed().last());
    }

    private static void sendTwice(KestrelClient client, Append... steps) {
        for (Append step : steps) {
            Position first = committed(client.append(step)).last();
            assertThat(committed(client.append(step)).last()).isEqualTo(first);
        }
    }

    private static void awaitReleases(KestrelClient client, int count) {
        await("the release", () -> client.count(Query.ofTypes("SeatReleased")) == count);
    }

    private void audit(KestrelClient client, long held, long sold) {
        AuditReport report = Audit.of(client, Rules.STANDARD);
        assertThat(report.violations()).isEmpty();
        assertThat(List.of(report.seatsHeld(), report.seatsSold())).containsExactly(held, sold);
        type("kestrel rule check");
    }
}
