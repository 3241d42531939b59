package io.kestrel.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScopeTest {
    private static final Token PLAIN = Token.of("mailer", Grant.APPEND, "secret");

    @Test
    void anyTypeSurvivesTheFile() {
        Token token = PLAIN.within(new Scope(TypeSet.of(List.of("Mail*", "a b,c=d\n%+", "Größe")), TypeSet.NONE, 500));

        assertThat(token.toLine()).matches("[ -~]+").endsWith(" read-types= rate=500");
        assertThat(Token.parse(token.toLine())).contains(token);
        assertThat(PLAIN.toLine()).endsWith(PLAIN.sha256());
    }

    @Test
    void aTypeThatWasTypedIntoTheFileMeansTheSame() {
        String typed = new String(
                "\tread-types=Größe,shop:Paid \r".getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);

        assertThat(parse(typed).scope().reads().patterns()).containsExactly("Größe", "shop:Paid");
    }

    @Test
    void aLineWithADoubtfulScopeGrantsNothing() {
        for (String words : List.of(
                "rate=0",
                "rate=x",
                "rate",
                "read-type=A",
                "read-types=A B",
                "read-types=A,",
                "read-types=*A",
                "read-types=%",
                "read-types=A read-types=B"))
            assertThat(Token.parse(PLAIN.toLine() + " " + words)).as(words).isEmpty();
        assertThat(Token.parse(Token.of("a", Grant.ADMIN, "s").toLine() + " read-types=A"))
                .isEmpty();
    }

    @Test
    void textAndBytesAgreeOnWhatIsWithin() {
        TypeSet types = TypeSet.of(List.of("Mail*", "Größe"));

        for (String type : List.of("Mail", "MailSent", "Größe", "Mai", "mail", "Größer", "Größ", "AMail", "*")) {
            byte[] padded = ("x" + type + "l").getBytes(StandardCharsets.UTF_8);
            assertThat(types.contains(type))
                    .as(type)
                    .isEqualTo(types.contains(padded, 1, padded.length - 2))
                    .isEqualTo(type.matches("Mail.*|Größe"));
        }
    }

    @Test
    void twoLinesWithOneSecretAllowOnlyWhatBothDo() {
        var tokens = new Tokens();
        tokens.replace(List.of(
                parse(" read-types=Seat*,Mail*,A rate=9"), PLAIN, parse(" read-types=SeatPaid,M*,B append-types=C")));

        assertThat(tokens.identify("Bearer secret").scope().toWords())
                .isEqualTo(" append-types=C read-types=Mail*,SeatPaid rate=9");
    }

    @Test
    void onlyAnotherScopeEndsATokensStreams() {
        var tokens = new Tokens();
        tokens.replace(List.of(parse(" read-types=A,B")));
        TokenState before = tokens.identify("Bearer secret");

        tokens.replace(List.of(parse(" read-types=B,A")));
        assertThat(before.isRevoked()).isFalse();
        tokens.replace(List.of(parse(" read-types=A")));
        assertThat(before.isRevoked()).isTrue();
        assertThat(tokens.identify("Bearer secret").grants(Grant.APPEND)).isTrue();
    }

    @Test
    void aRateAllowsOneSecondsBurstHoweverLongItWasIdle() {
        var rate = new RequestRate(500, Long.MAX_VALUE - 5);
        long beganNanos = Long.MIN_VALUE + Duration.ofHours(1).toNanos();
        int passed = 0;
        for (long micros = 0; micros <= 10_000_000; micros += 10) {
            if (rate.tryAcquire(beganNanos + micros * 1000) == 0) passed++;
        }

        assertThat(passed).isEqualTo(500 + 10 * 500);
        assertThat(rate.tryAcquire(beganNanos + 10_000_000_000L)).isEqualTo(2_000_000);
    }

    private static Token parse(String words) {
        return Token.parse(PLAIN.toLine() + words).orElseThrow();
    }
}
