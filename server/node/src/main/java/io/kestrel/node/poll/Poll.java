package io.kestrel.node.poll;

/** What the other voters have said of one group's findings, and what follows from that. */
record Poll(int agree, int differ, int unclear, int unable, int silent, int awaited) {
    enum Result {
        OPEN,
        /** Two indexes agree. Any that differs is the wrong one. */
        AGREED,
        /** Two differ from the leader's. */
        LEADER_IS_WRONG,
        /** One differs, and no third can say. */
        EITHER_IS_WRONG,
        /** The findings have to be made again before they can be compared. */
        UNCLEAR,
        /** The leader has a majority, and the only index among them. */
        NO_SECOND_INDEX
    }

    Result result() {
        if (agree > 0) return Result.AGREED;
        if (differ > 1) return Result.LEADER_IS_WRONG;
        if (awaited > 0) return Result.OPEN;
        if (unclear > 0) return Result.UNCLEAR;
        if (differ > 0) return Result.EITHER_IS_WRONG;
        // Silence alone must not do: voters that were only paused would then commit what none of them has checked.
        return 1 + unable > silent ? Result.NO_SECOND_INDEX : Result.OPEN;
    }
}
