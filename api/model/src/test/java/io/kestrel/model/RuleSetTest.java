package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RuleSetTest {
    private final Random random = new Random(1);

    @Test
    void itAgreesWithAPlainListThroughAnyChanges() {
        RuleSet rules = RuleSet.EMPTY;
        Map<String, Rule> plain = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            String name = word();
            if (random.nextInt(3) == 0) {
                plain.remove(name);
                rules = rules.without(name);
            } else {
                plain.put(
                        name,
                        random.nextBoolean()
                                ? Rule.onTag(name, word(), step, "A")
                                : Rule.onPrefix(name, word(), step, "A"));
                rules = rules.with(plain.get(name));
            }
            String text = word();
            assertThat(rules.size()).isEqualTo(plain.size());
            assertThat(rules.named(text)).isEqualTo(plain.get(text));
            assertThat(rules.covering(text))
                    .containsExactlyInAnyOrderElementsOf(plain.values().stream()
                            .filter(rule -> rule.covers(text))
                            .toList());
            assertThat(rules.after(text, 3))
                    .isEqualTo(plain.values().stream()
                            .filter(rule -> rule.name().compareTo(text) > 0)
                            .limit(3)
                            .toList());
        }
    }

    private String word() {
        return Integer.toBinaryString(2 + random.nextInt(2 << random.nextInt(6)))
                .substring(1);
    }
}
