package io.kestrel.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.InvalidRequestException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimestampsTest {
    @Test
    void theShortCutAgreesWithTheJdk() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            String whole = Instant.ofEpochSecond(random.nextLong(4_000_000_000L))
                    .toString()
                    .replace("Z", "");
            String fraction = ("." + random.nextInt(100_000_000, 1_000_000_000)).substring(0, random.nextInt(11));
            String text = whole
                    + fraction
                    + List.of("Z", "+00:00", "+05:30", "-08:00").get(i % 4);
            assertThat(Timestamps.millisOf(text))
                    .as(text)
                    .isEqualTo(Instant.parse(text).toEpochMilli());
        }
    }

    @Test
    void aTimeWithNoZoneOrNoSuchDayIsRefused() {
        for (String text :
                List.of("", "Z", "2024-05-17T09:30:00", "2023-02-29T09:30:00Z", "2024-05-17T09:61:00Z", "1715938200"))
            assertThatThrownBy(() -> Timestamps.millisOf(text)).as(text).isInstanceOf(InvalidRequestException.class);
    }
}
