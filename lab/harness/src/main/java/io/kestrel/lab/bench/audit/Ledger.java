package io.kestrel.lab.bench.audit;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the load was told: each acknowledged event by its position, at four bytes an event. Thread-safe. */
public final class Ledger {
    static final int NOTHING = 0;
    static final String SEAT = "seat:";
    static final String FAN = "fan:";
    static final String SHOW = "show:";
    static final String PROMO = "promo:";

    private static final int PAGE_BITS = 16;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

    /** One event of an append that got no answer, which may be in the log or not, but only whole. */
    record Doubt(List<Event> append, int index) {}

    /** An order without its data. What it claims is worked out at the audit, when nobody waits. */
    private record Refused(
            Refusal reason,
            long position,
            String fan,
            String show,
            List<String> seats,
            @Nullable String promo,
            Rules rules) {
        Claim toClaim() {
            return switch (reason) {
                case SEAT_TAKEN ->
                    new Claim(
                            position,
                            seats.stream().map(seat -> SEAT + show + '/' + seat).toList(),
                            0);
                case FAN_LIMIT -> new Claim(position, List.of(FAN + fan), rules.ticketsPerFan() - seats.size());
                case PROMO_USED_UP -> new Claim(position, List.of(PROMO + promo), rules.usesPerPromo() - seats.size());
                // No order here has a key that could be closed, so this names no tag and is never true.
                case ORDER_CLOSED -> new Claim(position, List.of(), 0);
            };
        }
    }

    private final Position start;
    private final Map<Long, AtomicIntegerArray> pages = new ConcurrentHashMap<>();
    private final Map<Event, Doubt> doubts = new ConcurrentHashMap<>();
    private final List<SubscriberDigest> subscriberDigests = new CopyOnWriteArrayList<>();
    private final Queue<Refused> refusals = new ConcurrentLinkedQueue<>();
    private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> expectedFullest = new ConcurrentHashMap<>();
    private final AtomicLong highest;
    private final Violations violations = new Violations();

    /** @param start the head before the run; whatever follows it must be accounted for here */
    public Ledger(Position start) {
        this.start = start;
        highest = new AtomicLong(start.value());
    }

    /** It keeps its history, so a client takes it beyond a fork too. */
    public Position start() {
        return start;
    }

    public void acknowledged(AppendResult.Committed answer, List<Event> events) {
        if (!fits(answer, events.size())) return;
        for (int i = 0; i < events.size(); i++) enter(answer.first().value() + i, Fingerprints.of(events.get(i)));
    }

    public static long fingerprintOfPromo(String promo) {
        return Fingerprints.ofTag(PROMO + promo);
    }

    /**
     * For an event of this type on each of the order's seats.
     *
     * @param ofPromo the {@link #fingerprintOfPromo} of its code, or 0 if it has none
     */
    public void acknowledged(AppendResult.Committed answer, String type, Order order, long ofPromo) {
        int seats = order.seats().size();
        if (!fits(answer, seats)) return;
        long allButSeat = Fingerprints.ofAllButSeat(type, order, ofPromo);
        for (int i = 0; i < seats; i++) enter(answer.first().value() + i, Fingerprints.ofSeat(allButSeat, order, i));
    }

    void enter(long position, int fingerprint) {
        Long number = position >>> PAGE_BITS;
        // Unlike computeIfAbsent, get never takes a lock.
        AtomicIntegerArray page = pages.get(number);
        if (page == null) page = pages.computeIfAbsent(number, _ -> new AtomicIntegerArray(PAGE_MASK + 1));
        if (!page.compareAndSet((int) (position & PAGE_MASK), NOTHING, fingerprint)) {
            violations.add("position " + position + " was acknowledged to two appends");
        }
        if (position > highest.get()) highest.accumulateAndGet(position, Math::max);
    }

    /**
     * A purchase was turned down, which must have been right at some moment of it.
     *
     * @param acknowledgedBefore what {@link #highestAcknowledged} was when the purchase began
     */
    public void refused(Order order, Refusal reason, Position asOf, Rules rules, long acknowledgedBefore) {
        long position = asOf.value();
        if (position < acknowledgedBefore) {
            violations.add("a refusal rests on position %s, but %s was acknowledged before it was asked for"
                    .formatted(position, acknowledgedBefore));
        }
        refusals.add(new Refused(reason, position, order.fan(), order.show(), order.seats(), order.promo(), rules));
    }

    void claim(Claim claim) {
        claims.add(claim);
    }

    /** At its fullest, the log must show exactly this many live tickets with the tag. */
    public void expectFullest(String tag, long live) {
        expectedFullest.put(tag, live);
    }

    /** An append that was sent and got no final answer. Its events must differ from all others. */
    public void inDoubt(List<Event> append) {
        for (int i = 0; i < append.size(); i++) doubts.put(append.get(i), new Doubt(append, i));
    }

    /** An answer that cannot be right, whatever the log holds. */
    public void wrongAnswer(String what) {
        violations.add(what);
    }

    /** Registers a subscriber that starts at {@link #start} and follows one tag, or with null everything. */
    public SubscriberDigest subscriberDigest(@Nullable String tag) {
        var subscriberDigest = new SubscriberDigest(tag, start.value());
        subscriberDigests.add(subscriberDigest);
        return subscriberDigest;
    }

    /** Returns once each has reached {@code head} or has failed, or after {@code timeout}. */
    public void awaitSubscribers(long head, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        for (SubscriberDigest subscriberDigest : subscriberDigests) {
            while (!subscriberDigest.isDone(head) && System.nanoTime() - deadline < 0)
                LockSupport.parkNanos(10_000_000);
        }
    }

    int fingerprintAt(long position) {
        AtomicIntegerArray page = pages.get(position >>> PAGE_BITS);
        return page == null ? NOTHING : page.get((int) (position & PAGE_MASK));
    }

    @Nullable
    Doubt doubtAbout(Event event) {
        return doubts.get(event);
    }

    List<List<Event>> appendsInDoubt() {
        return doubts.values().stream().map(Doubt::append).distinct().toList();
    }

    public long highestAcknowledged() {
        return highest.get();
    }

    Collection<Claim> claims() {
        return Stream.concat(claims.stream(), refusals.stream().map(Refused::toClaim))
                .toList();
    }

    Map<String, Long> expectedFullest() {
        return expectedFullest;
    }

    List<SubscriberDigest> subscriberDigests() {
        return subscriberDigests;
    }

    Violations violations() {
        return violations;
    }

    private boolean fits(AppendResult.Committed answer, int events) {
        long first = answer.first().value();
        long last = answer.last().value();
        if (first > start.value() && last - first + 1 == events) return true;
        violations.add("an append of %s events was acknowledged at %s to %s".formatted(events, first, last));
        return false;
    }
}
