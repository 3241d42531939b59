package io.kestrel.lab.cli.simulation;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends what users send, on few tags and in bursts, so that rivals meet. */
final class Shoppers {
    static final long LONGEST_DELAY_MILLIS = 400;

    enum Errand {
        RULE_CHANGE,
        MANY_RULES,
        GROUP,
        FOLLOW_UP,
        ABANDON,
        IN_ORDER,
        REUSED_KEY,
        UNUSUAL
    }

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Doors doors;
    private final Admin admin;
    private final List<Order> orders = new ArrayList<>();
    private int made;
    private int settled;

    Shoppers(World world, Cluster cluster) {
        this.world = world;
        this.dice = world.dice;
        this.cluster = cluster;
        this.doors = new Doors(world, cluster);
        this.admin = new Admin(world, doors);
    }

    List<Order> orders() {
        return orders;
    }

    boolean areDone() {
        while (settled < orders.size() && orders.get(settled).isOver()) settled++;
        return settled == orders.size() && admin.isIdle() && doors.openCalls() == 0;
    }

    void plan() {
        admin.changeARule();
        for (int left = world.plan.errands(); left > 0; ) {
            long atNanos = Math.floorMod(dice.any(), world.plan.lengthNanos());
            int burst = dice.oneIn(40) ? 120 : dice.among(1, 1, 2, 4, 10);
            for (int i = 0; i < burst; i++, left--) world.time.after(atNanos + dice.micros(10, 3000), this::runErrand);
        }
    }

    void rush() {
        for (int left = dice.among(0, 2, 8); left > 0; left--)
            world.time.after(dice.micros(100, 50_000), this::runErrand);
    }

    /** Sells a seat, and then offers a rival for it to that node, behind a sale that nothing stands against. */
    void sellTwice(Machine through, Runnable between) {
        String seat = FaultyView.ALWAYS_LOST + made;
        order(saleOf(seat))
                .then(_ -> world.time.after(5 * Timeline.MILLISECOND, () -> {
                    if (!(through.node instanceof Node node)) return;
                    between.run();
                    var connection = new Doors.Connection(node, 0);
                    order(saleOf(seat + "-free")).through(connection).send();
                    world.time.after(
                            dice.micros(500, 2000),
                            () -> order(saleOf(seat)).through(connection).send());
                }))
                .send();
    }

    private Group saleOf(String seat) {
        return Group.of(append(event("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat))));
    }

    void look() {
        order(Group.of(append(event("Viewed")))).send();
    }

    /** It is Declined with no batch of its own, so only the leader's word makes that true. */
    void askInVain() {
        order(Group.of(append(event("Used", "code:none"))
                        .within(Limit.atMost(0, Query.tagged("code:none")))
                        .withNeverSent(true)))
                .send();
    }

    /** The last appends, which also move the log's time past every follow-up. */
    void visitEveryNode() {
        for (Node node : cluster.nodes())
            order(Group.of(append(event("Viewed"))))
                    .through(new Doors.Connection(node, 0))
                    .send();
    }

    private void runErrand() {
        if (world.plan.rarerErrands().isEmpty() || dice.below(5) < 3) {
            order(Group.of(usual().withNeverSent(dice.oneIn(3)))).send();
            return;
        }
        switch (dice.pick(world.plan.rarerErrands())) {
            case RULE_CHANGE -> admin.changeARule();
            case MANY_RULES -> admin.changeASlackRule();
            case GROUP -> order(group()).send();
            case FOLLOW_UP -> holdWithAFollowUp();
            case ABANDON -> sendAndAbandon();
            case IN_ORDER -> sendInOrder();
            case REUSED_KEY -> reuseAKey();
            case UNUSUAL -> order(Group.of(dice.oneIn(3) ? unusual() : usual())).send();
        }
    }

    private Append usual() {
        String seat = seat();
        String card = "card:" + dice.below(3);
        String code = "code:" + dice.below(world.plan.seats());
        Append append = switch (dice.below(10)) {
            case 0, 1, 2 -> append(event("Held", seat, fan()));
            case 3, 4 -> append(event("Released", seat));
            case 5 -> append(event(dice.oneIn(2) ? "Loaded" : "Spent", card).withAmount(card, 1 + dice.below(80)));
            case 6 ->
                append(event(dice.oneIn(3) ? "Returned" : "Used", code), event("Viewed", fan()))
                        .within(Limit.atMost(2, Query.typeAndTags("Used", code))
                                .less(Query.typeAndTags("Returned", code)));
            case 7 -> {
                String fan = fan();
                yield append(event("Ordered", fan, code).withAmount(fan, 1 + dice.below(40)))
                        .within(Limit.atMost(100, Query.typeAndTags("Ordered", fan))
                                .summing());
            }
            default -> append(event("Sold", seat)).onlyIf(clauseOn(seat));
        };
        if (dice.oneIn(8)) append = append.onlyIf(clauseOn(seat));
        if (dice.oneIn(15)) append = append.notAfter(Instant.ofEpochMilli(world.time.wallMillis() + dice.below(10)));
        return dice.oneIn(3) ? append.askingForMissed() : append;
    }

    /** Those that leave the quick way: large, wide, or asking about a position that the log lacks. */
    private Append unusual() {
        String seat = seat();
        return switch (dice.below(4)) {
            case 0 ->
                append(event("Held", seat), event("Scanned").withData("x".repeat(dice.among(20_000, 70_000, 300_000))));
            case 1 ->
                append(IntStream.range(0, dice.among(10, 100, 300))
                        .mapToObj(i -> event("Held", i == 0 ? seat : "seat:" + made + "-" + i))
                        .toArray(Event[]::new));
            case 2 ->
                append(event("Sold", seat))
                        .onlyIf(Stream.generate(() -> clauseOn(seat()))
                                .limit(dice.among(5, 300))
                                .toArray(Clause[]::new));
            default -> append(event("Sold", seat)).onlyIf(Clause.noneAfter(Query.tagged(seat), Position.of(1_000_000)));
        };
    }

    private Clause clauseOn(String seat) {
        Query query = switch (dice.below(6)) {
            case 0 -> Query.typeAndTags("Held", seat, fan());
            case 1 -> Query.tagged(seat).or(Query.tagged(fan()));
            case 2 -> Query.typeAndTags("Sold", seat);
            default -> Query.tagged(seat);
        };
        long head = dice.oneIn(2)
                ? cluster.head().position()
                : doors.connect().node().state.indexed().head();
        return new Clause(query, Position.of(dice.oneIn(6) ? 0 : head), dice.among(0, 0, 0, 2));
    }

    private Group group() {
        return new Group(
                dice.oneIn(2) ? Condition.of(clauseOn(seat())) : Condition.NONE,
                Stream.generate(this::usual).limit(2 + dice.below(3)).toList());
    }

    private void holdWithAFollowUp() {
        String hold = "hold:" + made;
        long delayNanos = dice.millis(1, LONGEST_DELAY_MILLIS);
        FollowUp expiry = FollowUp.after(Duration.ofNanos(delayNanos), event("Expired", hold))
                .unless(Query.typeAndTags("Paid", hold));
        order(Group.of(append(event("Reserved", hold)).followedBy(expiry))).send();
        if (dice.oneIn(2))
            world.time.after(
                    delayNanos + dice.micros(10, 10_000) - 3 * Timeline.MILLISECOND,
                    () -> order(Group.of(append(event("Paid", hold)))).send());
    }

    private void sendAndAbandon() {
        Append append = usual();
        order(Group.of(append)).send();
        world.time.after(
                dice.micros(1, 10_000),
                () -> order(Group.abandoning(append.key())).send());
    }

    private void sendInOrder() {
        Order earlier = null;
        for (int left = 2 + dice.below(3); left > 0; left--) {
            earlier = order(Group.of(dice.oneIn(10) ? unusual() : usual())).inOrderAfter(earlier);
            earlier.send();
        }
    }

    /** Another request with the same key, at the same time or just after. */
    private void reuseAKey() {
        Append append = append(event("Viewed", fan()));
        Runnable reuse = () -> order(Group.of(append(event("Viewed", fan())).withKey(append.key())))
                .send();
        boolean atOnce = dice.oneIn(2);
        order(Group.of(append))
                .then(_ -> {
                    if (!atOnce) reuse.run();
                })
                .send();
        if (atOnce) reuse.run();
    }

    private Order order(Group group) {
        var order = new Order(world, doors, group);
        orders.add(order);
        return order;
    }

    private Append append(Event... events) {
        return new Append(List.of(events), Condition.NONE, "key-" + ++made, false);
    }

    private Event event(String type, String... tags) {
        return Event.of(type, tags).withId(new UUID(0, ++made));
    }

    private String seat() {
        return "seat:" + dice.below(world.plan.seats());
    }

    private String fan() {
        return "fan:" + dice.below(2 * world.plan.seats());
    }
}
