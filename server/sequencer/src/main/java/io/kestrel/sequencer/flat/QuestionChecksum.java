package io.kestrel.sequencer.flat;

import java.util.zip.CRC32C;

/** Covers what a group asks of an index: its keys, clauses and limits, and its events' types and tags. It is the same on every node. */
public final class QuestionChecksum {
    private final FlatGroup group;
    private final CRC32C names = new CRC32C();
    private long numbers;

    private QuestionChecksum(FlatGroup group) {
        this.group = group;
    }

    public static int of(FlatGroup group) {
        var checksum = new QuestionChecksum(group);
        checksum.addClauses(FlatGroup.SHARED);
        for (int member = 0; member < group.members(); member++) checksum.addMember(member);
        return (int) checksum.names.getValue() ^ Long.hashCode(checksum.numbers);
    }

    private void addMember(int member) {
        addName(group.key(member));
        addItems(group.firstEvent(member), group.endOfEvents(member));
        addClauses(member);
        for (int limit = group.firstLimit(member); limit < group.endOfLimits(member); limit = group.end(limit)) {
            add(group.sums(limit) ? ~group.atMost(limit) : group.atMost(limit));
            addQuery(group.taken(limit));
            addQuery(group.returned(limit));
        }
    }

    private void addClauses(int member) {
        for (int clause = group.firstClause(member); clause < group.endOfClauses(member); clause = group.end(clause)) {
            add(group.after(clause));
            add(group.tolerate(clause));
            addQuery(group.query(clause));
        }
    }

    private void addQuery(int query) {
        addItems(group.firstItem(query), group.end(query));
    }

    private void addItems(int first, int end) {
        add(end - first);
        for (int item = first; item < end; item = group.next(item)) {
            add(group.types(item));
            for (int name = group.type(item, 0); name < group.next(item); name += FlatGroup.NAME) addName(name);
        }
    }

    private void addName(int name) {
        add(group.length(name));
        names.update(group.bytes(), group.offset(name), group.length(name));
    }

    private void add(long number) {
        numbers = (numbers + number + 1) * 0x9e3779b97f4a7c15L;
    }
}
