package io.kestrel.sequencer;

import io.kestrel.model.*;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.*;

/** The serial step alone: 160,000 appends with random keys, with and without a quarter that a full limit declines. */
public class Refusals {
    public static void main(String[] args) {
        for (int round = 0; round < 8; round++) System.out.printf("calm %d ms, rush %d ms%n", run(false), run(true));
    }

    static long run(boolean rush) {
        var window = new Window(0, 0, WindowSize.of(1 << 18).keeping(1 << 20), ~0);
        var sequencer = new Sequencer(window, RuleSet.EMPTY, new RuleActivity());
        long nanos = 0;
        for (int bundle = 0; bundle < 1600; bundle++) {
            List<Findings> all = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                boolean late = rush && i % 4 == 0;
                String tag = late ? "code:1" : "fan:" + bundle + "-" + i;
                Append append = Append.of(Event.of("Held", tag, "seat:" + bundle + "-" + i))
                        .within(Limit.atMost(6, Query.typeAndTags("Held", tag)))
                        .withKey(UUID.randomUUID().toString());
                var findings = new Findings(FlatGroup.of(Group.of(append)));
                ByteBuffer counts = ByteBuffer.allocate(16).putLong(0, late ? 6 : 0);
                findings.tryToAdopt(counts, Math.max(0, window.tip() - 3000), Math.max(0, window.closedAtTip() - 1000), RuleSet.EMPTY);
                all.add(findings);
            }
            long began = System.nanoTime();
            for (Findings findings : all) sequencer.admit(findings);
            nanos += System.nanoTime() - began;
        }
        return nanos / 1_000_000;
    }
}
