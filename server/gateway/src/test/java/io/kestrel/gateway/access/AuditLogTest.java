package io.kestrel.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private final List<String> lines = new ArrayList<>();
    private long nowNanos;
    private final AuditLog audit = new AuditLog(lines::add, () -> nowNanos);

    @Test
    void aFloodOfStrangersIsCountedAndHidesNoHolderOfAToken() {
        for (int i = 0; i < AuditLog.DENIALS_PER_WINDOW + 1000; i++) audit.denied(null, "GET /v1/status", null, "no");
        assertThat(lines).hasSize(AuditLog.DENIALS_PER_WINDOW);

        audit.denied(TokenState.of(Token.of("reports", Grant.READ, "secret")), "POST /v1/append", null, "no");
        assertThat(lines.getLast()).contains("token 'reports'");

        nowNanos += AuditLog.WINDOW.toNanos();
        audit.denied(null, "GET /v1/status", null, "no");
        assertThat(lines.getLast()).containsPattern("1.000 earlier denials");
    }

    @Test
    void aCallerCannotForgeALine() {
        audit.denied(null, "GET /\nAdmin call\u001b[2J" + "x".repeat(10_000), null, "no\r\n");

        assertThat(lines.getFirst()).doesNotContain("\n", "\r", "\u001b").hasSizeLessThan(1000);
    }

    @Test
    void noPaddingHidesAnAdminsArguments() {
        var permit = new Permit(TokenState.ANYONE, Grant.ADMIN, "POST /v1/admin/add-voter", null, audit);
        for (String padding : List.of(" \n".repeat(1 << 20), "\"peer\":\"" + "\\\"".repeat(1 << 20) + "\",")) {
            audit.adminCall(
                    permit,
                    AuditedArguments.ofJson(("{" + padding + "\"id\":\"n3\"}").getBytes(StandardCharsets.UTF_8)));
            assertThat(lines.getLast()).endsWith("\"id\":\"n3\"}").hasSizeLessThan(10_000);
        }
    }

    @Test
    void aMalformedBodyIsLoggedAsFarAsItCanBeRead() {
        assertThat(AuditedArguments.ofJson("{\"id\":\"n3\",\n oops".getBytes(StandardCharsets.UTF_8)))
                .isEqualTo("{\"id\":\"n3\"... (malformed or too large)");
    }
}
