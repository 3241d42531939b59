package io.kestrel.sequencer.flat;

import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.protocol.direct.GroupBytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group, or a lone append, as its protobuf bytes and one array that says where its parts lie. Immutable. A part is known by
 * its place in that array. {@link Decoded} makes objects of the few parts that a slower step needs.
 *
 * <pre>
 * group  = clause* member* placeOfMember*
 * member = key eventsAt eventsLength eventCount flags firstClause firstLimit end notAfter:2 followUp:2 event* clause* limit*
 *          [consumer:name receipt:name]
 * clause = end after:2 tolerate:2 query
 * limit  = end atMost:2 sums change taken:query returned:query
 * query  = end item*
 * item   = typeCount tagCount type* tag*        an event is an item with one type
 * name   = offset length hash                   a key, a type or a tag
 * </pre>
 */
public final class FlatGroup {
    /** Stands for a member, to ask for the clauses that all share. */
    public static final int SHARED = -1;

    public static final long NO_AMOUNT = -1;
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    static final int NAME = 3;
    static final int ITEM_HEAD = 2;
    static final int CLAUSE_HEAD = 5;
    static final int FIRST_NUMBER = 1;
    static final int SECOND_NUMBER = 3;
    static final int LIMIT_SUMS = 3;
    static final int LIMIT_CHANGE = 4;

    static final int EVENTS_AT = 3;
    static final int EVENTS_LENGTH = 4;
    static final int EVENT_COUNT = 5;
    static final int FLAGS = 6;
    static final int FIRST_CLAUSE = 7;
    static final int FIRST_LIMIT = 8;
    static final int END = 9;
    static final int NOT_AFTER = 10;
    static final int FOLLOW_UP_AT = 12;
    static final int FOLLOW_UP_LENGTH = 13;
    static final int MEMBER_HEAD = 14;

    static final int WANTS_MISSED = 1;
    static final int NEVER_SENT = 2;
    static final int HAS_EXTRAS = 4;
    static final int HAS_RECEIPT = 64;

    /** Up to this many names and numbers, a second copy of its queries is small beside the rest of a request. */
    private static final int MOST_DECODED_AFRESH = 256;

    private static final int CACHE_LINE_BYTES = 64;

    private final byte[] bytes;
    private final int offset;
    private final int length;
    private final boolean lone;
    private final int[] layout;
    private final int members;

    /** Each is one more than the amount of the tag whose place, divided by {@link #NAME}, is its index. It ends after the last. */
    private final long[] amounts;

    /** Its queries in the model, by their places. A request is charged for one copy of those. Null if they are few. */
    final @Nullable Map<Integer, Query> decodedQueries;

    private final @Nullable FlatPick pick;

    FlatGroup(
            byte[] bytes,
            int offset,
            int length,
            boolean lone,
            int[] layout,
            int members,
            long[] amounts,
            @Nullable FlatPick pick) {
        this.pick = pick;
        this.amounts = amounts;
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        this.lone = lone;
        this.layout = layout;
        this.members = members;
        this.decodedQueries = layout.length > MOST_DECODED_AFRESH ? Collections.synchronizedMap(new HashMap<>()) : null;
    }

    /** For a group that has passed {@code Limits}, or is {@link Group#abandoning}. */
    public static FlatGroup of(Group group) {
        ByteBuffer encoded = GroupBytes.of(group);
        FlatGroup flat = read(encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining(), false);
        Decoded.shareQueries(flat, group);
        return flat;
    }

    /**
     * For what another node has passed on. It may keep the array.
     *
     * @param lone whether the bytes are an {@code Append} and not a {@code Group}
     * @throws IllegalArgumentException if no node would have sent them
     */
    public static FlatGroup read(byte[] source, int offset, int length, boolean lone) {
        FlatGroup group = new FlatReader(source, offset, length).read(lone, false);
        if (group == null) throw new IllegalArgumentException("not the bytes of a valid group");
        return group;
    }

    /**
     * For a client's bytes. It never finds fault: whatever is large, odd or wrong gives null, and is left to the generated parser
     * and {@code Limits}, so that one place says what is Invalid and why. It may keep the array.
     */
    public static @Nullable FlatGroup readIfPlain(byte[] source, int offset, int length, boolean lone) {
        return new FlatReader(source, offset, length).read(lone, true);
    }

    /** They must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    /** Loads it into the processor's cache. The caller must use the result. */
    public long touch() {
        long sum = layout[layout.length - 1];
        for (int at = 0; at < layout.length; at += CACHE_LINE_BYTES / Integer.BYTES) sum += layout[at];
        for (int at = offset; at < offset + length; at += CACHE_LINE_BYTES) sum += bytes[at];
        return sum;
    }

    public boolean isLone() {
        return lone;
    }

    /** Null for nearly all. */
    public @Nullable FlatPick pick() {
        return pick;
    }

    /** About how many fields it has, at any depth. */
    public int fields() {
        return layout.length / NAME;
    }

    /** The same, in its clauses and limits alone. */
    public int queryFields() {
        int numbers = endOfClauses(SHARED);
        for (int member = 0; member < members; member++) numbers += endOfLimits(member) - firstClause(member);
        return numbers / NAME;
    }

    /** Of all members together. */
    public int eventCount() {
        int events = 0;
        for (int member = 0; member < members; member++) events += eventCount(member);
        return events;
    }

    /** On all events together. */
    public int tagCount() {
        int numbers = 0;
        for (int member = 0; member < members; member++) numbers += endOfEvents(member) - firstEvent(member);
        return (numbers - (ITEM_HEAD + NAME) * eventCount()) / NAME;
    }

    public int members() {
        return members;
    }

    public int key(int member) {
        return place(member);
    }

    /** Where the member's events begin in {@link #bytes}, as the repeated field of an {@code Append}. */
    public int eventsAt(int member) {
        return layout[place(member) + EVENTS_AT];
    }

    public int eventsLength(int member) {
        return layout[place(member) + EVENTS_LENGTH];
    }

    public int eventCount(int member) {
        return layout[place(member) + EVENT_COUNT];
    }

    /** See {@link Group#abandoning}. */
    public boolean isAbandon(int member) {
        return eventCount(member) == 0;
    }

    public boolean wantsMissed(int member) {
        return (layout[place(member) + FLAGS] & WANTS_MISSED) != 0;
    }

    public boolean neverSent(int member) {
        return (layout[place(member) + FLAGS] & NEVER_SENT) != 0;
    }

    /** In milliseconds since 1970, or {@link #NO_DEADLINE}. */
    public long notAfter(int member) {
        return number(place(member) + NOT_AFTER);
    }

    /** Whether some member has amounts, or one of the {@code AppendExtras}. Entry formats before 4 can hold none of those. */
    public boolean hasExtras() {
        for (int member = 0; member < members; member++) {
            if ((layout[place(member) + FLAGS] & HAS_EXTRAS) != 0) return true;
        }
        return false;
    }

    /** Of one of an event's tags, or {@link #NO_AMOUNT}. */
    public long amount(int tag) {
        return tag / NAME < amounts.length ? amounts[tag / NAME] - 1 : NO_AMOUNT;
    }

    /** What the event gives the tag that is spelled like this name, or {@link #NO_AMOUNT}. */
    public long amount(int event, int name) {
        for (int number = 0; number < tags(event); number++) {
            if (isSame(name, tag(event, number))) return amount(tag(event, number));
        }
        return NO_AMOUNT;
    }

    /** Where the member's {@code FollowUp} message begins in {@link #bytes}. Its parts are not laid out. */
    public int followUpAt(int member) {
        return layout[place(member) + FOLLOW_UP_AT];
    }

    /** 0 if it has none. */
    public int followUpLength(int member) {
        return layout[place(member) + FOLLOW_UP_LENGTH];
    }

    public int firstEvent(int member) {
        return place(member) + MEMBER_HEAD;
    }

    public int endOfEvents(int member) {
        return firstClause(member);
    }

    public int firstClause(int member) {
        return member == SHARED ? 0 : layout[place(member) + FIRST_CLAUSE];
    }

    public int endOfClauses(int member) {
        return member == SHARED ? place(0) : firstLimit(member);
    }

    public int firstLimit(int member) {
        return layout[place(member) + FIRST_LIMIT];
    }

    public int endOfLimits(int member) {
        return layout[place(member) + END] - (hasReceipt(member) ? 2 * NAME : 0);
    }

    /** Null if the member acknowledges nothing. */
    public @Nullable Receipt receipt(int member) {
        return hasReceipt(member) ? new Receipt(text(endOfLimits(member)), text(endOfLimits(member) + NAME)) : null;
    }

    public boolean hasReceipts() {
        for (int member = 0; member < members; member++) {
            if (hasReceipt(member)) return true;
        }
        return false;
    }

    private boolean hasReceipt(int member) {
        return (layout[place(member) + FLAGS] & HAS_RECEIPT) != 0;
    }

    /** Of a clause, a limit or a query. The next one begins there. */
    public int end(int part) {
        return layout[part];
    }

    public int query(int clause) {
        return clause + CLAUSE_HEAD;
    }

    public long after(int clause) {
        return number(clause + FIRST_NUMBER);
    }

    public long tolerate(int clause) {
        return number(clause + SECOND_NUMBER);
    }

    public int taken(int limit) {
        return limit + CLAUSE_HEAD;
    }

    public int returned(int limit) {
        return end(taken(limit));
    }

    public long atMost(int limit) {
        return number(limit + FIRST_NUMBER);
    }

    public boolean sums(int limit) {
        return layout[limit + LIMIT_SUMS] != 0;
    }

    /** What the member's own events add to the balance of a limit that counts. */
    public int change(int limit) {
        return layout[limit + LIMIT_CHANGE];
    }

    public int firstItem(int query) {
        return query + 1;
    }

    public boolean hasItems(int query) {
        return firstItem(query) < end(query);
    }

    /** Whether it has items, and each names exactly one tag. Nearly all queries do, and their tags' summaries answer them. */
    public boolean hasOneTagAnItem(int query) {
        for (int item = firstItem(query); item < end(query); item = next(item)) {
            if (tags(item) != 1) return false;
        }
        return hasItems(query);
    }

    /** The same, for a query of one item. No event can then be counted twice. */
    public boolean isOnOneTag(int query) {
        return hasItems(query) && tags(firstItem(query)) == 1 && next(firstItem(query)) == end(query);
    }

    /** Whether both of its queries are on one and the same tag, or nothing is returned. */
    public boolean isLimitOnOneTag(int limit) {
        int returned = returned(limit);
        return isOnOneTag(taken(limit))
                && (!hasItems(returned)
                        || (isOnOneTag(returned)
                                && isSame(tag(firstItem(taken(limit)), 0), tag(firstItem(returned), 0))));
    }

    /** The item or event after this one. */
    public int next(int item) {
        return tag(item, tags(item));
    }

    public int types(int item) {
        return layout[item];
    }

    public int tags(int item) {
        return layout[item + 1];
    }

    public int type(int item, int number) {
        return item + ITEM_HEAD + NAME * number;
    }

    public int tag(int item, int number) {
        return type(item, types(item) + number);
    }

    public int offset(int name) {
        return layout[name];
    }

    public int length(int name) {
        return layout[name + 1];
    }

    public int hash(int name) {
        return layout[name + 2];
    }

    public String text(int name) {
        return new String(bytes, offset(name), length(name), StandardCharsets.UTF_8);
    }

    public boolean isSame(int name, int other) {
        int from = offset(name);
        int otherFrom = offset(other);
        return hash(name) == hash(other)
                && Arrays.equals(bytes, from, from + length(name), bytes, otherFrom, otherFrom + length(other));
    }

    /** Unlike in the model, a query with no items matches nothing here, as a limit's {@code returned} does. */
    public boolean anyItemMatches(int query, int event) {
        for (int item = firstItem(query); item < end(query); item = next(item)) {
            boolean matches = types(item) == 0 || isAmong(type(event, 0), type(item, 0), types(item));
            for (int tag = 0; matches && tag < tags(item); tag++)
                matches = isAmong(tag(item, tag), tag(event, 0), tags(event));
            if (matches) return true;
        }
        return false;
    }

    boolean isAmong(int name, int firstName, int count) {
        for (int i = 0; i < count; i++) {
            if (isSame(name, firstName + NAME * i)) return true;
        }
        return false;
    }

    private int place(int member) {
        return layout[layout.length - members + member];
    }

    private long number(int place) {
        return (long) layout[place] << 32 | Integer.toUnsignedLong(layout[place + 1]);
    }
}
