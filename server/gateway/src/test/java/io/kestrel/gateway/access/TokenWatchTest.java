package io.kestrel.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.StartupException;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenWatchTest {
    private static final String GOOD = Token.of("shop", Grant.APPEND, "good").toLine();
    private static final String BAD =
            Token.of("ada", Grant.ADMIN, "bad").toLine().replace("admin", "amdin");

    @Test
    void aBadLineGrantsNothingAndStopsNoStart(@TempDir Path dir) throws IOException {
        try (var watch = new TokenWatch(Files.write(dir.resolve("tokens"), List.of(BAD, GOOD)))) {
            assertThat(watch.tokens().identify("Bearer good")).isNotSameAs(TokenState.ANYONE);
            assertThatThrownBy(() -> watch.tokens().identify("Bearer bad")).isInstanceOf(InvalidRequestException.class);
            assertThatThrownBy(() -> watch.tokens().identify(null)).isInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void aFileWithNothingButBadLinesIsTakenForTheWrongFile(@TempDir Path dir) throws IOException {
        Path file = Files.write(dir.resolve("tokens"), List.of(BAD));

        assertThatThrownBy(() -> new TokenWatch(file))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("lines [1]");
    }

    @Test
    void aFileThatStaysUnreadableMayHaveRevokedAnyToken(@TempDir Path dir) throws IOException {
        Path file = Files.write(dir.resolve("tokens"), List.of(GOOD));
        try (var watch = new TokenWatch(file)) {
            TokenState shop = watch.tokens().identify("Bearer good");
            Files.delete(file);
            for (int i = 0; i < 8; i++) watch.look();
            assertThat(shop.isRevoked()).isFalse();

            for (int i = 0; i < 40; i++) watch.look();
            assertThat(shop.isRevoked()).isTrue();
            assertThatThrownBy(() -> watch.tokens().identify("Bearer good")).isInstanceOf(UnavailableException.class);

            Files.write(file, List.of(GOOD));
            watch.look();
            watch.look();
            assertThat(watch.tokens().identify("Bearer good").isRevoked()).isFalse();
        }
    }
}
