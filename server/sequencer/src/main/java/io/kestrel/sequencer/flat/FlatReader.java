package io.kestrel.sequencer.flat;

import static io.kestrel.sequencer.flat.FlatGroup.NAME;

import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.model.Amounts;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Pick;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Receipt;
import io.kestrel.protocol.Wire;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays out one {@link FlatGroup}. It takes fields only in the order of their numbers, as every common encoder writes them. An
 * event that it takes is canonical, and so goes into the log as it is.
 */
final class FlatReader {
    /** Below this, no limit on bytes can be broken. */
    private static final int MOST_PLAIN_BYTES = Limits.METADATA_BYTES;
    /** Below this, a pick breaks no limit by repeating its events, however long the tags. */
    private static final int MOST_PLAIN_PICKED_NAMES = 2048;
    /** A group keeps the array that it came in only if so little else is there, since nobody is charged for the rest. */
    private static final int MOST_FOREIGN_BYTES = 2048;

    private static final int VARINT = 0;
    private static final int LENGTH_DELIMITED = 2;
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;
    private static final String UUID_FORM = "00000000-0000-0000-0000-000000000000";

    private static final long[] NO_AMOUNTS = {};
    private static final int SCRATCH_INTS = 512;
    private static final ThreadLocal<int[]> SCRATCH = ThreadLocal.withInitial(() -> new int[SCRATCH_INTS]);

    private static final class Unusual extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unusual() {
            super(null, null, false, false);
        }
    }

    private final byte[] bytes;
    private int at;
    private int end;

    private int[] layout = SCRATCH.get();
    private int size;
    private long[] amounts = NO_AMOUNTS;
    private int amountCount;

    private FlatPick.@Nullable Repeated repeated;
    private @Nullable FlatPick pick;

    private int queryItems;
    private int queryNames;
    private int events;
    private int eventNames;
    /** Whether nothing so far could break one of the {@link Limits}. */
    private boolean isPlain;

    FlatReader(byte[] source, int offset, int length) {
        boolean keeps = source.length - length <= Math.max(MOST_FOREIGN_BYTES, length / 8);
        bytes = keeps ? source : Arrays.copyOfRange(source, offset, offset + length);
        at = keeps ? offset : 0;
        end = at + length;
        isPlain = length <= MOST_PLAIN_BYTES;
    }

    @Nullable
    FlatGroup read(boolean lone, boolean onlyIfPlain) {
        int offset = at;
        try {
            while (!lone && has(Wire.Group.SHARED_FIELD_NUMBER)) clause();
            int firstMember = size;
            int members = 0;
            for (; lone ? members == 0 : has(Wire.Group.MEMBERS_FIELD_NUMBER); members++) member(lone ? end : enter());
            require(at == end && members > 0 && (repeated == null || (pick != null && members == 1)));

            int places = take(members);
            for (int member = 0, place = firstMember; member < members; place = layout[place + FlatGroup.END])
                layout[places + member++] = place;
            layout = Arrays.copyOf(layout, size);

            isPlain &= events <= Limits.EVENTS_PER_APPEND
                    && queryItems <= Limits.QUERY_ITEMS
                    && queryNames <= Limits.QUERY_NAMES
                    && (long) (queryNames + queryItems) * eventNames <= Limits.LIMIT_COMPARISONS;
            require(isPlain || !onlyIfPlain);

            var group = new FlatGroup(bytes, offset, end - offset, lone, layout, members, amounts, pick);
            for (int member = 0; member < members; member++) finish(group, member);
            return !onlyIfPlain || (isPlain && hasDistinctKeys(group)) ? group : null;
        } catch (Unusual _) {
            return null;
        }
    }

    private void member(int outerEnd) {
        int member = take(FlatGroup.MEMBER_HEAD);
        int eventsAt = at;
        int eventsBefore = events;
        int amountsBefore = amountCount;
        while (has(Wire.Append.EVENTS_FIELD_NUMBER)) event(true);
        layout[member + FlatGroup.EVENTS_AT] = eventsAt;
        layout[member + FlatGroup.EVENTS_LENGTH] = at - eventsAt;
        layout[member + FlatGroup.EVENT_COUNT] = events - eventsBefore;

        layout[member + FlatGroup.FIRST_CLAUSE] = size;
        while (has(Wire.Append.CONDITION_FIELD_NUMBER)) clause();

        require(has(Wire.Append.KEY_FIELD_NUMBER));
        name(member);
        // The store's own keys begin with a zero.
        isPlain &= events > eventsBefore && bytes[layout[member]] != 0;
        int flags = number(Wire.Append.WANTS_MISSED_FIELD_NUMBER) != 0 ? FlatGroup.WANTS_MISSED : 0;

        layout[member + FlatGroup.FIRST_LIMIT] = size;
        while (has(Wire.Append.LIMITS_FIELD_NUMBER)) limit();
        if (number(Wire.Append.NEVER_SENT_FIELD_NUMBER) != 0) flags |= FlatGroup.NEVER_SENT;

        if (deadline(member)) flags |= FlatGroup.HAS_EXTRAS;
        if (followUp(member)) flags |= FlatGroup.HAS_EXTRAS;
        if (receipt()) flags |= FlatGroup.HAS_EXTRAS | FlatGroup.HAS_RECEIPT;
        if (has(Wire.Append.PICK_FIELD_NUMBER)) pick();
        if (amountCount > amountsBefore) flags |= FlatGroup.HAS_EXTRAS;
        layout[member + FlatGroup.FLAGS] = flags;
        layout[member + FlatGroup.END] = size;
        leave(outerEnd);
    }

    /** Returns whether there is one. */
    private boolean deadline(int member) {
        boolean isPresent = skips(Wire.Append.NOT_AFTER_MILLIS_FIELD_NUMBER << 3 | VARINT);
        long millis = isPresent ? varint() : FlatGroup.NO_DEADLINE;
        require(!isPresent || AppendExtras.isDeadline(millis));
        put(member + FlatGroup.NOT_AFTER, millis);
        return isPresent;
    }

    /** Returns whether there is one. Its consumer and its token are the member's last two names. */
    private boolean receipt() {
        if (!has(Wire.Append.ACK_FIELD_NUMBER)) return false;
        int outerEnd = enter();
        String consumer = receiptPart(Wire.Ack.CONSUMER_FIELD_NUMBER);
        try {
            ConsumerLimits.validate(new Receipt(consumer, receiptPart(Wire.Ack.RECEIPT_FIELD_NUMBER)));
        } catch (InvalidRequestException _) {
            throw new Unusual();
        }
        leave(outerEnd);
        return true;
    }

    private void pick() {
        int outerEnd = enter();
        List<String> pools = new ArrayList<>(1);
        while (pools.size() <= PoolLimits.POOLS_PER_PICK && has(Wire.Pick.POOLS_FIELD_NUMBER)) {
            int length = length();
            pools.add(new String(bytes, at, length, StandardCharsets.UTF_8));
            at += length;
        }
        var wanted = new Pick(pools, Math.clamp(number(Wire.Pick.COUNT_FIELD_NUMBER), 0, Integer.MAX_VALUE));
        leave(outerEnd);
        try {
            PoolLimits.validate(wanted);
        } catch (InvalidRequestException _) {
            throw new Unusual();
        }
        if (repeated == null || repeated.places.isEmpty()) throw new Unusual();

        pick = new FlatPick(wanted, repeated);
        isPlain &= pick.addedNames() <= MOST_PLAIN_PICKED_NAMES
                && (long) repeated.bytes * wanted.count() <= MOST_PLAIN_BYTES
                && eventNames <= MOST_PLAIN_PICKED_NAMES;
        if (isPlain) eventNames += (int) pick.addedNames();
    }

    private void perPicked(int event, int length, boolean isOwn) {
        require(varint() == 1 && layout[event + 1] < Limits.TAGS_PER_EVENT);
        if (repeated == null) repeated = new FlatPick.Repeated();
        repeated.events++;
        repeated.names += 1 + layout[event + 1];
        repeated.bytes += length;
        if (!isOwn) return;
        int type = event + FlatGroup.ITEM_HEAD;
        repeated.places.set(event);
        repeated.types.merge(
                new String(bytes, layout[type], layout[type + 1], StandardCharsets.UTF_8), 1, Integer::sum);
    }

    private String receiptPart(int field) {
        require(has(field));
        int name = take(NAME);
        name(name);
        return new String(bytes, layout[name], layout[name + 1], StandardCharsets.UTF_8);
    }

    /** Returns whether there is one. Its parts are laid out only while they are checked. */
    private boolean followUp(int member) {
        layout[member + FlatGroup.FOLLOW_UP_LENGTH] = 0;
        if (!has(Wire.Append.FOLLOW_UP_FIELD_NUMBER)) return false;

        int outerEnd = enter();
        layout[member + FlatGroup.FOLLOW_UP_AT] = at;
        layout[member + FlatGroup.FOLLOW_UP_LENGTH] = end - at;
        int first = size;
        long[] amountsOfMembers = amounts;
        amounts = NO_AMOUNTS;

        while (has(Wire.FollowUp.EVENTS_FIELD_NUMBER)) event(false);
        require(size > first);
        isPlain &= size - first <= NAME * FollowUp.MOST_TAGS;
        query(Wire.FollowUp.UNLESS_FIELD_NUMBER);
        long afterMillis = number(Wire.FollowUp.AFTER_MILLIS_FIELD_NUMBER);
        require(afterMillis > 0 && afterMillis <= FollowUp.LONGEST_DELAY_MILLIS);

        amounts = amountsOfMembers;
        size = first;
        leave(outerEnd);
        return true;
    }

    /** @param isOwn false for a follow-up's */
    private void event(boolean isOwn) {
        int outerEnd = enter();
        int eventBytes = end - at;
        int event = take(FlatGroup.ITEM_HEAD);
        int types = names(Wire.Event.TYPE_FIELD_NUMBER);
        int tags = names(Wire.Event.TAGS_FIELD_NUMBER);
        require(types == 1 && tags <= Limits.TAGS_PER_EVENT);
        layout[event] = types;
        layout[event + 1] = tags;
        events++;
        eventNames += types + tags;

        if (has(Wire.Event.DATA_FIELD_NUMBER)) {
            int length = length();
            require(length > 0 && length <= Limits.DATA_BYTES);
            at += length;
        }
        boolean hasId = has(Wire.Event.ID_FIELD_NUMBER);
        if (hasId) id();
        metadata();
        while (has(Wire.Event.AMOUNTS_FIELD_NUMBER)) amount(event + FlatGroup.ITEM_HEAD + NAME);
        if (skips(Wire.Event.PER_PICKED_FIELD_NUMBER << 3 | VARINT)) {
            isPlain &= !hasId;
            perPicked(event, eventBytes, isOwn);
        }
        leave(outerEnd);
    }

    /** It must be the first for one of the tags that have just been laid out, from {@code firstTag} on. */
    private void amount(int firstTag) {
        int outerEnd = enter();
        require(has(ENTRY_KEY));
        int length = length();
        int tag = firstTag;
        while (tag < size && !Arrays.equals(bytes, at, at + length, bytes, layout[tag], layout[tag] + layout[tag + 1]))
            tag += NAME;
        at += length;
        long amount = number(ENTRY_VALUE);
        if (tag / NAME >= amounts.length) amounts = Arrays.copyOf(amounts, (size + size / 2) / NAME + 1);
        require(tag < size && amount <= Amounts.MOST && amounts[tag / NAME] == 0);
        amounts[tag / NAME] = amount + 1;
        amountCount++;
        leave(outerEnd);
    }

    private void id() {
        require(length() == UUID_FORM.length());
        for (int i = 0; i < UUID_FORM.length(); i++) {
            byte next = bytes[at++];
            require(
                    UUID_FORM.charAt(i) == '-'
                            ? next == '-'
                            : (next >= '0' && next <= '9') || (next >= 'a' && next <= 'f'));
        }
    }

    /** Its names are laid out only while they are compared. */
    private void metadata() {
        int first = size;
        for (int entries = 0; has(Wire.Event.METADATA_FIELD_NUMBER); entries++) {
            int outerEnd = enter();
            require(entries < Limits.METADATA_ENTRIES && has(ENTRY_KEY));
            addName(first);
            require(has(ENTRY_VALUE));
            text(length());
            leave(outerEnd);
        }
        size = first;
    }

    private void clause() {
        int outerEnd = enter();
        int clause = take(FlatGroup.CLAUSE_HEAD);
        query(Wire.Clause.QUERY_FIELD_NUMBER);
        put(clause + FlatGroup.FIRST_NUMBER, number(Wire.Clause.AFTER_FIELD_NUMBER));
        put(clause + FlatGroup.SECOND_NUMBER, number(Wire.Clause.TOLERATE_FIELD_NUMBER));
        layout[clause] = size;
        leave(outerEnd);
    }

    private void limit() {
        int outerEnd = enter();
        int limit = take(FlatGroup.CLAUSE_HEAD);
        query(Wire.Limit.TAKEN_FIELD_NUMBER);
        query(Wire.Limit.RETURNED_FIELD_NUMBER);
        put(limit + FlatGroup.FIRST_NUMBER, number(Wire.Limit.AT_MOST_FIELD_NUMBER));
        layout[limit + FlatGroup.LIMIT_SUMS] = Long.signum(number(Wire.Limit.SUM_FIELD_NUMBER));
        layout[limit] = size;
        leave(outerEnd);
    }

    /** One that is absent has no items. */
    private void query(int field) {
        int query = take(1);
        int items = 0;
        if (has(field)) {
            int outerEnd = enter();
            for (; has(Wire.Query.ITEMS_FIELD_NUMBER); items++) item();
            leave(outerEnd);
        }
        queryItems += Math.max(1, items);
        layout[query] = size;
    }

    private void item() {
        int outerEnd = enter();
        int item = take(FlatGroup.ITEM_HEAD);
        int types = names(Wire.QueryItem.TYPES_FIELD_NUMBER);
        int tags = names(Wire.QueryItem.TAGS_FIELD_NUMBER);
        layout[item] = types;
        layout[item + 1] = tags;
        queryNames += types + tags;
        leave(outerEnd);
    }

    /** Returns how many there were. */
    private int names(int field) {
        int first = size;
        while (has(field)) addName(first);
        return (size - first) / NAME;
    }

    /** It must differ from those since {@code first}. Only the model, which has a set for that, can vouch for a long list. */
    private void addName(int first) {
        int name = take(NAME);
        name(name);
        if (name - first > NAME * Limits.TAGS_PER_EVENT) {
            isPlain = false;
            return;
        }
        for (int other = first; other < name; other += NAME) {
            int from = layout[other];
            require(layout[other + 2] != layout[name + 2]
                    || !Arrays.equals(bytes, from, from + layout[other + 1], bytes, layout[name], at));
        }
    }

    private void name(int name) {
        int length = length();
        require(length > 0 && length <= Limits.NAME_BYTES);
        layout[name] = at;
        layout[name + 1] = length;
        layout[name + 2] = NameHash.of(bytes, at, length);
        text(length);
    }

    private void text(int length) {
        int from = at;
        long allBits = 0;
        for (; at <= from + length - Long.BYTES; at += Long.BYTES) allBits |= (long) NameHash.LONGS.get(bytes, at);
        for (; at < from + length; at++) allBits |= bytes[at];
        require((allBits & 0x8080808080808080L) == 0
                || UnsafeByteOperations.unsafeWrap(bytes, from, length).isValidUtf8());
    }

    /** Works out what the member's events do to each of its limits. */
    private void finish(FlatGroup group, int member) {
        isPlain &= group.isLone() || !group.neverSent(member);
        for (int limit = group.firstLimit(member); limit < group.endOfLimits(member); limit = group.end(limit)) {
            boolean sums = group.sums(limit);
            isPlain &= !sums || group.isLimitOnOneTag(limit);
            int taken = 0;
            int returned = 0;
            for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
                boolean takes = group.anyItemMatches(group.taken(limit), event);
                boolean returns = group.anyItemMatches(group.returned(limit), event);
                if (takes) taken++;
                if (returns) returned++;
                isPlain &= !(takes && returns);
                if (isPlain && sums && (takes || returns))
                    isPlain = group.amount(event, group.tag(group.firstItem(group.taken(limit)), 0))
                            != FlatGroup.NO_AMOUNT;
            }
            isPlain &= group.hasItems(group.taken(limit)) && taken + returned > 0;
            layout[limit + FlatGroup.LIMIT_CHANGE] = taken - returned;
        }
    }

    /** False also for two keys that merely share a hash. */
    private static boolean hasDistinctKeys(FlatGroup group) {
        if (group.members() == 1) return true;
        int[] hashes = new int[group.members()];
        Arrays.setAll(hashes, member -> group.hash(group.key(member)));
        Arrays.sort(hashes);
        for (int i = 1; i < hashes.length; i++) {
            if (hashes[i] == hashes[i - 1]) return false;
        }
        return true;
    }

    /** Steps over the field's tag, if a field of bytes with this number comes next. */
    private boolean has(int field) {
        return skips(field << 3 | LENGTH_DELIMITED);
    }

    /** Zero if the field is absent. */
    private long number(int field) {
        return skips(field << 3 | VARINT) ? varint() : 0;
    }

    private boolean skips(int tag) {
        if (at == end || bytes[at] != tag) return false;
        at++;
        return true;
    }

    /** Steps into a nested message. Pass the result to {@link #leave} at its end. */
    private int enter() {
        int outerEnd = end;
        int length = length();
        end = at + length;
        return outerEnd;
    }

    private void leave(int outerEnd) {
        require(at == end);
        end = outerEnd;
    }

    private int length() {
        long length = varint();
        require(length <= end - at);
        return (int) length;
    }

    /** In its shortest form, and of nine bytes at most, so it is never negative. */
    private long varint() {
        long value = 0;
        for (int shift = 0; shift < 63 && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next > 0 || (next == 0 && shift == 0)) return value;
            require(next < 0);
        }
        throw new Unusual();
    }

    /** Returns the place of so many more numbers. */
    private int take(int count) {
        if (size + count > layout.length) layout = Arrays.copyOf(layout, size + count + size / 2);
        size += count;
        return size - count;
    }

    private void put(int place, long number) {
        layout[place] = (int) (number >> 32);
        layout[place + 1] = (int) number;
    }

    private static void require(boolean usual) {
        if (!usual) throw new Unusual();
    }
}
