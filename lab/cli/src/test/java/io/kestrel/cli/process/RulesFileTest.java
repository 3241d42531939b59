package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.importing.RulesFile;
import io.kestrel.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesFileTest {
    @Test
    void itMayHoldNoMoreTextThanAClustersRules(@TempDir Path dir) throws IOException {
        String types = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj("\"%01024d\""::formatted)
                .collect(Collectors.joining(","));
        List<String> lines = IntStream.rangeClosed(0, Limits.ALL_RULES_BYTES / (Limits.RULE_TYPES << 10))
                .mapToObj(number ->
                        "{\"name\":\"r%d\",\"tag\":\"t\",\"atMost\":1,\"taken\":[%s]}".formatted(number, types))
                .toList();
        Path file = Files.write(dir.resolve("rules.jsonl"), lines);

        assertThatThrownBy(() -> RulesFile.read(file)).hasMessageContaining("MiB of text");
    }
}
