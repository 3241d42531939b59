package io.kestrel.sequencer.turns;

/**
 * A loser's place in a line: each client's first waiter comes before any client's second, and then arrival decides.
 */
record Place(long rank, long arrival) implements Comparable<Place> {
    static final long UNRANKED = -1;

    @Override
    public int compareTo(Place other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(arrival, other.arrival);
    }
}
