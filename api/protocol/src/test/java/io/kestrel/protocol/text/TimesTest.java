package io.kestrel.protocol.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-05-18T09:30:00Z",
                "2024-05-18t09:30:00z",
                " 2024-05-18T09:30Z ",
                "2024-05-18T11:30:00+0200",
                "2024-05-18T15:00+0530",
                "2024-05-18T06:00:00-03:30",
                "2024-05-18T09:30:00+00",
                "2024-05-18T09:30:00-00:00",
                "2024-05-18T09:30:00,000000000+00:00",
                "2024-05-18 09:30:00+00:00",
                "2024-05-18 01:30:00.0-08",
                "2024-05-18 11:30:00 +0200",
                "2024-05-18 11:30:00.0000000 +02:00",
                "2024-05-18 09:30:00 UTC",
                "2024-05-18 09:30:00 +0000 UTC",
                "2024-05-18T11:30+02:00[Europe/Paris]",
                "2024-05-18T09:30Z[UTC]",
                "20240518T093000Z",
                "20240518T1130+02"
            })
    void theUsualSpellingsNameOneInstant(String text) {
        assertThat(Times.parse(text)).isEqualTo(Instant.parse("2024-05-18T09:30:00Z"));
    }

    @Test
    void whatTheJdkTakesForAnInstantIsThatInstant() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            String whole = Instant.ofEpochSecond(random.nextLong(4_000_000_000L))
                    .toString()
                    .replace("Z", "");
            String fraction = ("." + random.nextInt(100_000_000, 1_000_000_000)).substring(0, random.nextInt(11));
            String text = whole
                    + fraction
                    + List.of("Z", "+00:00", "+05:30", "-08:00").get(i % 4);
            assertThat(Times.parse(text)).as(text).isEqualTo(Instant.parse(text));
        }
        for (String text : List.of("2016-12-31T23:59:60Z", "2024-05-17T24:00:00Z"))
            assertThat(Times.parse(text)).isEqualTo(Instant.parse(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024-05-17T09:30:00", "2024-05-17 09:30", "20240517T093000"})
    void aZoneIsNotGuessed(String text) {
        assertThatThrownBy(() -> Times.parse(text)).hasMessageStartingWith("has no zone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Z",
                "2024-05-17",
                "2023-02-29T09:30:00Z",
                "2024-05-17T09:61:00Z",
                "1715938200",
                "01/02/2024 09:30Z",
                "2024-05-17T09:30.5Z",
                "2024-05-17 09:30:00 CST",
                "2024-05-17 09:30:00 UTC+2",
                "2024-05-17 09:30:00 +0200 UTC",
                "2024-10-27T02:30[Europe/Paris]",
                "2024-05-17T09:30:00+530",
                "2024-05-17T09:30:00+19:00"
            })
    void whatIsAmbiguousOrNoTimeIsRefused(String text) {
        assertThatThrownBy(() -> Times.parse(text)).hasMessageEndingWith(Times.HINT);
    }
}
