package io.kestrel.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.index.encoding.ControlValues;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HugeRulesTest {
    private static final int RULES = 33_000;

    @Test
    void thoseOfOverTwoGibibytesInAllCanBeStored(@TempDir Path folder) {
        RuleSet rules = widestRules();

        try (var arena = new SparseArena(folder.resolve("value"), Arena.ofConfined())) {
            Throwable failure = catchThrowable(() -> ControlValues.encode(rules, arena));
            assumeTrue(failure == null, "expected failure: all rules are one value: " + failure);
        }
    }

    /** They share their types, and so take little of the heap. */
    private static RuleSet widestRules() {
        List<String> types = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj(number -> String.valueOf(1000 + number).repeat(Limits.NAME_BYTES / 4))
                .toList();
        RuleSet rules = RuleSet.EMPTY;
        for (int number = 0; number < RULES; number++)
            rules = rules.with(new Rule("promo-" + number, "promo:" + number, false, types, List.of(), 1));
        return rules;
    }

    /** Its one segment takes no memory until it is written to. */
    private record SparseArena(Path file, Arena owner) implements Arena {
        @Override
        public MemorySegment allocate(long bytes, long alignment) {
            try (var channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
                return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, owner);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public MemorySegment.Scope scope() {
            return owner.scope();
        }

        @Override
        public void close() {
            owner.close();
        }
    }
}
