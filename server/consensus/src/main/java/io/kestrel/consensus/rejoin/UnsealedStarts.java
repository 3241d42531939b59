package io.kestrel.consensus.rejoin;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Rule 7. A seal knows only its own machine, and a process only its own run. If the node has run elsewhere since, it
 * started there with no seal, and the barrier that confirmed it says so. Every later leader holds that barrier, and so
 * knows that the seal has expired, or that the process is superseded.
 */
final class UnsealedStarts {
    /** An entry that is cut from the log stays here. That can only make a process count for less. */
    private final Map<String, UnsealedStart> latest = new ConcurrentHashMap<>();

    void learn(String node, UnsealedStart start) {
        latest.merge(node, start, UnsealedStart::later);
    }

    /** The standing that a process claims, unless its node has started elsewhere since it earned that. */
    Standing judge(String node, Incarnation process) {
        boolean expired = process.standing() == Standing.SEALED && lastOf(node).isAfter(process.trustedSince());
        return expired || supersede(node, process) ? Standing.UNCONFIRMED : process.standing();
    }

    boolean supersede(String node, Incarnation process) {
        return process.standing().isAtLeast(Standing.VOUCHED)
                && supersede(node, process.boot(), process.trustedSince());
    }

    boolean supersede(String node, long boot, LogPoint trustedSince) {
        return latest.get(node) instanceof UnsealedStart start && start.supersedes(boot, trustedSince);
    }

    LogPoint lastOf(String node) {
        return latest.get(node) instanceof UnsealedStart start ? start.at() : LogPoint.START;
    }

    Map<String, UnsealedStart> toMap() {
        return new TreeMap<>(latest);
    }
}
