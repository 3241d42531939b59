package io.kestrel.consensus.peer;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node's status says of its certificate.
 *
 * @param renewalProblem why the files that are now in its folder are not in use
 */
public record CertificateStatus(
        X509Certificate firstToExpire, @Nullable String renewalProblem) {
    private static final Duration NOTICE = Duration.ofDays(30);

    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (timeLeft().compareTo(NOTICE) < 0) {
            warnings.add(
                    "The certificate %s, which this node relies on, %s at %s. Put renewed files into the folder of --tls."
                            .formatted(
                                    firstToExpire.getSubjectX500Principal(),
                                    timeLeft().isNegative() ? "expired" : "expires",
                                    expiry()));
        }
        if (renewalProblem != null) warnings.add(renewalProblem + " Meanwhile the node keeps the one that it has.");
        return warnings;
    }

    public Map<String, Object> details() {
        return new TreeMap<>(Map.of(
                "firstToExpire", firstToExpire.getSubjectX500Principal().toString(),
                "expiresAt", expiry().toString(),
                "expiresInSeconds", timeLeft().toSeconds()));
    }

    private Instant expiry() {
        return firstToExpire.getNotAfter().toInstant();
    }

    private Duration timeLeft() {
        return Duration.between(Instant.now(), expiry());
    }
}
