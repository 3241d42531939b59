package io.kestrel.client;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.List;

/**
 * How far a read must reach to include every append of this client that it could match. The leader answers an append
 * before followers can serve it, so a read that insisted on all of them would usually wait.
 *
 * <p>Tags share slots, so the answer may be too high but never too low. Confined to the client's loop.
 */
final class OwnWrites {
    private static final int SLOTS = 256;

    private final long[] latestByTag = new long[SLOTS];
    private long latest;

    void add(Group appended, long position) {
        latest = Math.max(latest, position);
        List<Append> members = appended.members();
        for (int m = 0; m < members.size(); m++) {
            List<Event> events = members.get(m).events();
            for (int e = 0; e < events.size(); e++) {
                List<String> tags = events.get(e).tags();
                for (int t = 0; t < tags.size(); t++) {
                    int slot = slotOf(tags.get(t));
                    latestByTag[slot] = Math.max(latestByTag[slot], position);
                }
            }
        }
    }

    long latestMatching(List<Selection> selections) {
        long position = 0;
        for (int s = 0; s < selections.size(); s++) {
            List<Query.Item> items = selections.get(s).query().items();
            if (items.isEmpty()) return latest;
            for (int i = 0; i < items.size(); i++)
                position = Math.max(position, latestWithAll(items.get(i).tags()));
        }
        return position;
    }

    private long latestWithAll(List<String> tags) {
        long position = latest;
        for (int t = 0; t < tags.size(); t++) position = Math.min(position, latestByTag[slotOf(tags.get(t))]);
        return position;
    }

    private static int slotOf(String tag) {
        int hash = tag.hashCode();
        return (hash ^ hash >>> 8 ^ hash >>> 16) & (SLOTS - 1);
    }
}
