package io.kestrel.gateway.call;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Lets at most one attempt of a request commit, although during an upgrade each trace gives it another key.
 *
 * <p>The first attempt claims its key in the log, by closing one whose name holds both that and the untraced key. An attempt uses a claimed
 * key only if it finds no other claimed, so that key is the first. Otherwise it closes every claimed key and takes the untraced one, unless
 * one of them has had its answer.
 *
 * @param family the protocol, with which an earlier release's key begins
 * @param id the first event's, which comes next
 */
record ResendClaims(Call call, String family, String id, String untraced) {
    /** Once a key is claimed, later attempts claim no other but the untraced one. So only attempts that overlap can make this many. */
    private static final int MOST_CLAIMS = 100;

    /**
     * @param wanted the key that an earlier release would give this attempt
     * @param isUpgraded as the node knew before it looked any key up
     */
    String choose(String wanted, boolean isUpgraded) {
        List<String> claimed = claimed(Consistency.ANY);
        // That format has no closed keys, and so no claims.
        if (claimed.isEmpty() && call.entryFormat() == EntryFormat.EVENTS_ONLY) return wanted;
        if (!isUpgraded && claimed.size() <= 1) {
            if (claimed.isEmpty()) claim(wanted);
            claimed = claimed(Consistency.FRESH);
            // An attempt after the upgrade claims nothing, and finds only the claims from before it.
            if (claimed.size() == 1
                    && mayTake(claimed.getFirst(), wanted)
                    && call.entryFormat() < EntryFormat.EXTENDED_RECORDS) return claimed.getFirst();
        }
        List<String> traced =
                claimed.stream().filter(key -> !key.equals(untraced)).toList();
        if (traced.isEmpty()) return untraced;
        for (String key : traced) {
            if (isFinal(key)) return key;
        }
        claim(untraced);
        for (String key : traced) {
            if (!TracedResend.isAbandoned(close(key))) return key;
        }
        return untraced;
    }

    /**
     * Taking another attempt's key leaves it open, so an earlier release finds the events when that attempt comes again. But where that
     * release gives every trace the untraced key, it would store them twice.
     */
    private boolean mayTake(String claimed, String wanted) {
        return claimed.equals(wanted) || !wanted.equals(untraced);
    }

    /** Whether it has an answer, and was not just closed to make way for the untraced key. */
    boolean isFinal(String key) {
        var known = call.lookUpBeyondScope(key);
        if (!(known.declined() instanceof AppendResult.Declined declined)) return known.committed() != null;
        return !TracedResend.isAbandoned(declined)
                || call.lookUpBeyondScope(claimOf(untraced)).declined() == null;
    }

    private List<String> claimed(Consistency consistency) {
        List<String> claims = call.keys(family, start(), MOST_CLAIMS + 1, consistency);
        if (claims.size() > MOST_CLAIMS)
            throw InvalidRequestException.tooLarge(
                    "events",
                    "were sent under over %d traces at once; read whether they are stored".formatted(MOST_CLAIMS));
        return claims.stream()
                .map(claim -> claim.equals(claimOf(untraced)) ? untraced : family + id + ":" + digestOf(claim))
                .toList();
    }

    private void claim(String key) {
        close(claimOf(key));
    }

    /** Keys hold for the life of the log, so this layout never changes. */
    private String claimOf(String key) {
        return family + start() + digestOf(key);
    }

    private String start() {
        return id + "~" + digestOf(untraced) + ":";
    }

    private static String digestOf(String key) {
        return key.substring(key.lastIndexOf(':') + 1);
    }

    private AppendResult close(String key) {
        AppendResult answer = call.abandon(key);
        return switch (answer) {
            case AppendResult.Committed _, AppendResult.Declined _ -> answer;
            case AppendResult.Invalid invalid -> throw new InvalidRequestException(invalid);
            case AppendResult.Refused refused -> throw notYet(refused.reason(), refused.retryAfter());
            case AppendResult.Unknown unknown -> throw notYet(unknown.reason(), Duration.ZERO);
            case AppendResult.Conflict _ -> throw new IllegalStateException("an abandon has no condition");
        };
    }

    /** As a look-up fails. The append itself has not been sent. */
    private static CompletionException notYet(String reason, Duration retryAfter) {
        return new CompletionException(new UnavailableException(reason, retryAfter));
    }
}
