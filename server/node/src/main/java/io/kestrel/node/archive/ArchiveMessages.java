package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.store.ArchiveLocation;

/** What a voter's status says while the archive holds it up. */
public final class ArchiveMessages {
    public static final String COMPARING = "it is comparing its log with the archive. No action is needed.";

    static final String OTHERS_MAY_WAIT =
            "But its archive does not answer, and a voter that has restarted with no seal does not vote until it does: see each voter's status.";

    /** Disks that have never had an archive look like snapshots from before it, so only an operator can tell. */
    static final String UNCLAIMED = "It is empty, as a share that is not mounted would be. "
            + "If this cluster has never had an archive, and that is the right place and is mounted, "
            + "create an empty folder named `" + FolderClaim.NAME + "` in it, which makes it answer.";

    static final String REPLACED = "the archive shows that a restore or a promotion has replaced this cluster, so it "
            + "neither serves nor votes. Stop this node for good. If that was a drill, and no other cluster has taken over, "
            + "stop every voter, delete `ends/-replaced/` in the archive and the file `" + ReplacedNote.NAME
            + "` in each data folder, and start them. See docs/archive.md.";

    private ArchiveMessages() {}

    static String silent(ArchiveLocation location, String why, String address) {
        return ("it needs an answer from its archive in %s before it votes. It has restarted with no seal, as after a reboot, and only the "
                        + "archive could show that every disk has gone back. %s It goes on by itself once the archive answers any voter. "
                        + "If that cannot be, and each node has the very disk that it last ran on, run "
                        + "`kestrel member vouch --all --connect %s`, which begins a new history.")
                .formatted(location, why, address);
    }

    static String endNotFound(ArchiveEnd end) {
        return ("its archive reaches position %d, in entry %d, which none of the voters that answer holds. Start the other voters, on their own disks. "
                        + "If they are gone, restore from the archive, or give that up with `kestrel member vouch --all --accept-loss`. "
                        + "See docs/recovery.md.")
                .formatted(end.lastListed().chain().position(), end.index());
    }

    static String verdict(ArchiveEnd lost) {
        if (lost.equals(LossNote.UNREADABLE)) {
            return "its file behind-archive is damaged, so it neither serves nor votes. It goes on by itself once the other voters serve "
                    + "and its log holds all that the archive does. If that cannot be, see docs/recovery.md.";
        }
        long position = lost.lastListed().chain().position();
        return ("its archive shows that this cluster has lost what it had committed%s, as when every disk is rolled back. "
                        + "It neither serves nor votes. Restore from the archive, or give that up with "
                        + "`kestrel member vouch --all --accept-loss`. See docs/recovery.md.")
                .formatted(position == 0 ? "" : ", up to position " + position);
    }
}
