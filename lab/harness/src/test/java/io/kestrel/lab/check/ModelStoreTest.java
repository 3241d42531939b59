package io.kestrel.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random traffic on a model of the store. The checker must pass the sound one, and name each mistake. */
class ModelStoreTest {
    private static final Set<String> TAKEN = Set.of("Held");
    private static final Set<String> RETURNED = Set.of("Released");

    private final Script script = Script.sound();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Fact.Member, List<Fact.Attempt>> attempts = new LinkedHashMap<>();

    @TempDir
    Path folder;

    @Test
    void theSoundStorePasses() throws IOException {
        assertThat(run(ModelStore.Mistake.NONE).broken()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "DECLINE_IS_NOT_RECORDED, DECLINED_IS_FINAL",
        "RULE_APPLIES_LATE, WITHIN_RULES",
        "RULE_APPLIES_LATE, DECLINED_IS_TRUE",
        "BALANCE_IGNORES_THE_WINDOW, WITHIN_LIMITS",
        "BALANCE_IGNORES_THE_WINDOW, WITHIN_RULES",
        "BALANCE_MAY_GO_BELOW_ZERO, WITHIN_LIMITS",
        "SWAP_COUNTS_ONLY_WHAT_IT_TAKES, DECLINED_IS_TRUE"
    })
    void theCheckerCatches(ModelStore.Mistake mistake, Promise broken) throws IOException {
        assertThat(run(mistake).broken()).contains(broken);
    }

    private Verdict run(ModelStore.Mistake mistake) throws IOException {
        var store = new ModelStore(mistake, script.log);
        for (int batch = 0; batch < 500; batch++) {
            if (random.nextInt(5) == 0) changeTheRule(store);
            long start = script.now();
            for (int i = random.nextInt(1, 6); i > 0; i--) {
                Fact.Member append = random.nextInt(5) == 0 && !attempts.isEmpty() ? anOldAppend() : aNewAppend();
                var call = new Call("n1", Call.Route.DIRECT, start, start + 1);
                attempts.computeIfAbsent(append, _ -> new ArrayList<>())
                        .add(new Fact.Attempt(call, 1_000, List.of(store.append(append)), false));
            }
            store.commit();
            script.now();
        }
        attempts.forEach((append, own) -> script.add(new Fact.Request(List.of(), List.of(append), own)));
        return script.judge(folder);
    }

    private void changeTheRule(ModelStore store) {
        CapRule rule =
                random.nextInt(4) == 0 ? null : new CapRule("few", "lot:", true, TAKEN, RETURNED, random.nextInt(6));
        store.setRule(rule);
        script.add(new Fact.RuleChange(script.call(), "few", rule, true, null));
    }

    private Fact.Member anOldAppend() {
        return List.copyOf(attempts.keySet()).get(random.nextInt(attempts.size()));
    }

    private Fact.Member aNewAppend() {
        boolean limited = random.nextBoolean();
        String tag = limited ? "code" : "lot:" + random.nextInt(2);
        List<Labels> events = Stream.generate(
                        () -> new Labels(random.nextBoolean() ? "Held" : "Released", List.of(tag)))
                .limit(random.nextInt(1, 4))
                .toList();
        List<Cap> caps = limited ? List.of(new CapRule("", tag, false, TAKEN, RETURNED, 3).on(tag)) : List.of();
        Fact.Member plain = script.member("key" + attempts.size(), events.size());
        return new Fact.Member(plain.key(), plain.events(), List.of(), caps, events, false);
    }
}
