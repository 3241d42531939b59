package io.kestrel.consensus.rejoin;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Rule 7. A seal knows only its own machine. If the node has run elsewhere since, it started there with no seal, and the
 * barrier that confirmed it says so. Every later leader holds that barrier, and so knows that the seal has expired.
 */
final class UnsealedStarts {
    /** An entry that is cut from the log stays here. That can only make a seal count for less. */
    private final Map<String, LogPoint> latest = new ConcurrentHashMap<>();

    void learn(String node, LogPoint barrier) {
        latest.merge(node, barrier, LogPoint::later);
    }

    /** The standing that a process claims, unless that rests on an expired seal. */
    Standing judge(String node, Incarnation process) {
        return showExpired(latest, node, process) ? Standing.UNCONFIRMED : process.standing();
    }

    static boolean showExpired(Map<String, LogPoint> latest, String node, Incarnation process) {
        return process.standing() == Standing.SEALED
                && latest.getOrDefault(node, LogPoint.START).isAfter(process.sealedAt());
    }

    Map<String, LogPoint> toMap() {
        return new TreeMap<>(latest);
    }
}
