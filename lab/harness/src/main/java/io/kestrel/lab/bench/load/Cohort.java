package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Audience;
import org.jspecify.annotations.Nullable;

/**
 * Fans who are treated alike: everyone with no code, or the crowd with one. What tells them apart is worked out here once,
 * so that their calls take the same branches (see {@link Audience}).
 */
public record Cohort(Audience audience, @Nullable String promo, long promoFingerprint) {
    static final Cohort ORDINARY = new Cohort(Audience.BYSTANDER, null, 0);

    public static Cohort crowdWith(String promo) {
        return new Cohort(Audience.CROWD, promo, Ledger.fingerprintOfPromo(promo));
    }
}
