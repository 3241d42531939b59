package io.kestrel.sequencer.flat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.sequencer.Groups;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FlatFollowUpTest {
    private static final Event RELEASED =
            Event.of("Released", "seat:é", "fan:a").withData("why");
    private static final FollowUp EXPIRY =
            FollowUp.after(Duration.ofMinutes(5), RELEASED, RELEASED).unless(Query.tagged("seat:é"));
    private static final Append HOLD = Append.of(Event.of("Held", "seat:é"));

    @Test
    void whateverPassesAsPlainIsValidAndHasTheSameFollowUp() throws IOException {
        byte[] seed = ToWire.append(HOLD.followedBy(EXPIRY)).toByteArray();
        var random = new SplittableRandom(1);
        int plain = 0;

        for (int round = 0; round < 50_000; round++) {
            byte[] bytes = seed.clone();
            for (int changes = random.nextInt(3); changes > 0; changes--)
                bytes[random.nextInt(bytes.length)] += (byte) random.nextInt(-9, 10);
            if (!(FlatGroup.readIfPlain(bytes, 0, bytes.length, true) instanceof FlatGroup flat)) continue;

            plain++;
            Append append = Groups.decode(flat).members().getFirst();
            Limits.validate(append);
            assertThat(flat.eventCount()).isEqualTo(append.events().size());
            assertThat(FromWire.followUp(flat.bytes(), flat.followUpAt(0), flat.followUpLength(0)))
                    .isEqualTo(append.extras().followUp());
        }
        assertThat(plain).isGreaterThan(20_000);
    }

    @Test
    void oneThatBreaksALimitIsNeverPlainAndNamesItsField() {
        Map<FollowUp, String> invalid = Map.of(
                FollowUp.after(EXPIRY.delay()), "followUp.events: is empty",
                FollowUp.after(EXPIRY.delay(), Event.of("")), "followUp.events[0].type",
                FollowUp.after(EXPIRY.delay(), Collections.nCopies(10_000, Event.of("A"))),
                        "followUp.events: a request may hold",
                FollowUp.after(EXPIRY.delay(), Collections.nCopies(2001, Event.of("A", "a", "b", "c", "d", "e"))),
                        "followUp.events: may have 10000 tags",
                FollowUp.after(EXPIRY.delay(), EXPIRY.events()).unless(Query.tagged("")),
                        "followUp.unless.items[0].tags[0]");

        invalid.forEach((followUp, message) -> {
            byte[] bytes = ToWire.append(HOLD.followedBy(followUp)).toByteArray();
            assertThat(FlatGroup.readIfPlain(bytes, 0, bytes.length, true))
                    .as(message)
                    .isNull();
            assertThatThrownBy(() -> Limits.validate(HOLD.followedBy(followUp))).hasMessageStartingWith(message);
        });
    }

    @Test
    void noClientCanUseUpTheKeyOfOne() {
        assertThatThrownBy(() -> Limits.validateKey(FollowUp.keyOf(5, 1))).hasMessageContaining("the store's own keys");
    }
}
