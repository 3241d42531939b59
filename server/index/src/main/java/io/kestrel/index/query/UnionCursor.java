package io.kestrel.index.query;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The matches of any of several cursors, each match once. */
final class UnionCursor implements Cursor {
    private static final class Member {
        final Cursor cursor;
        long step = Long.MIN_VALUE;

        Member(Cursor cursor) {
            this.cursor = cursor;
        }
    }

    private final PriorityQueue<Member> members = new PriorityQueue<>(Comparator.comparingLong(member -> member.step));

    UnionCursor(List<Cursor> cursors) {
        for (Cursor cursor : cursors) members.add(new Member(cursor));
    }

    @Override
    public long seek(long target) {
        while (!members.isEmpty()) {
            if (members.element().step >= target) return members.element().step;
            Member behind = members.remove();
            behind.step = behind.cursor.seek(target);
            if (behind.step != END) members.add(behind);
        }
        return END;
    }
}
