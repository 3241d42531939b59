package io.kestrel.gateway.call;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * The claims that earlier releases left in the log, from when each trace gave an attempt another key. An attempt claimed its key by
 * closing one whose name holds both that and the untraced key.
 *
 * @param family the protocol, with which an earlier release's key begins
 * @param id the first event's, which comes next
 */
record ResendClaims(Call call, String family, String id, String untraced) {
    /** Only attempts that overlapped could make this many. */
    private static final int MOST_CLAIMS = 100;

    /** A claimed key that has had its answer. If there is none, it closes them all and gives the untraced one. */
    String choose() {
        List<String> traced =
                claimed().stream().filter(key -> !key.equals(untraced)).toList();
        if (traced.isEmpty()) return untraced;
        for (String key : traced) {
            if (isFinal(key)) return key;
        }
        close(claimOf(untraced));
        for (String key : traced) {
            if (!TracedResend.isAbandoned(close(key))) return key;
        }
        return untraced;
    }

    /** Whether it has an answer, and was not just closed to make way for the untraced key. */
    boolean isFinal(String key) {
        var known = call.lookUpBeyondScope(key);
        if (!(known.declined() instanceof AppendResult.Declined declined)) return known.committed() != null;
        return !TracedResend.isAbandoned(declined)
                || call.lookUpBeyondScope(claimOf(untraced)).declined() == null;
    }

    private List<String> claimed() {
        List<String> claims = call.keys(family, start(), MOST_CLAIMS + 1, Consistency.ANY);
        if (claims.size() > MOST_CLAIMS)
            throw InvalidRequestException.tooLarge(
                    "events",
                    "were sent under over %d traces at once; read whether they are stored".formatted(MOST_CLAIMS));
        return claims.stream()
                .map(claim -> claim.equals(claimOf(untraced)) ? untraced : family + id + ":" + digestOf(claim))
                .toList();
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
