package io.kestrel.node.bundle;

import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.FindingsDigest;
import io.kestrel.sequencer.flat.QuestionChecksum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a witness's index has found for one append.
 *
 * @param witness the id that it gave itself
 * @param subject see {@link #subjectOf}
 */
public record Note(String witness, long subject, FindingsDigest digest) {
    private static final int NUMBERS = 6;

    public static Note of(String witness, Findings findings) {
        return new Note(witness, subjectOf(findings), findings.exactDigest());
    }

    /** Most appends have the same digest, that of finding nothing. This tells what was looked up, and as of where. */
    public static long subjectOf(Findings findings) {
        return findings.asOf() << Integer.SIZE | Integer.toUnsignedLong(QuestionChecksum.of(findings.group()));
    }

    /** @param notes by the places of their appends, with null where there is none */
    public static List<WitnessWire.Testimony> toWire(List<@Nullable Note> notes) {
        Map<String, WitnessWire.Testimony.Builder> byWitness = new LinkedHashMap<>();
        for (int place = 0; place < notes.size(); place++) {
            if (!(notes.get(place) instanceof Note(String witness, long subject, FindingsDigest digest))) continue;
            byWitness
                    .computeIfAbsent(
                            witness, id -> WitnessWire.Testimony.newBuilder().setWitness(id))
                    .addAppends(place)
                    .addNumbers(subject)
                    .addNumbers(digest.keys())
                    .addNumbers(digest.latestKeys())
                    .addNumbers(digest.clauses())
                    .addNumbers(digest.rules())
                    .addNumbers(digest.balances());
        }
        return byWitness.values().stream()
                .map(WitnessWire.Testimony.Builder::build)
                .toList();
    }

    /** @throws RuntimeException unless they are about so many appends */
    public static List<@Nullable Note> fromWire(List<WitnessWire.Testimony> testimonies, int appends) {
        List<@Nullable Note> notes = new ArrayList<>(none(appends));
        for (WitnessWire.Testimony said : testimonies) {
            for (int i = 0, at = 0; i < said.getAppendsCount(); i++, at += NUMBERS) {
                var digest = new FindingsDigest(
                        said.getNumbers(at + 1),
                        said.getNumbers(at + 2),
                        said.getNumbers(at + 3),
                        said.getNumbers(at + 4),
                        said.getNumbers(at + 5));
                notes.set(said.getAppends(i), new Note(said.getWitness(), said.getNumbers(at), digest));
            }
        }
        return notes;
    }

    public static List<@Nullable Note> none(int appends) {
        return Collections.nCopies(appends, null);
    }
}
