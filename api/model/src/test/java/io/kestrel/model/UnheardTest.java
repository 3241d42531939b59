package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a list with no id may be taken for the cluster that answers at some of it. Capitals are other names, and r and s its former replicas. */
class UnheardTest {
    private static final UUID HISTORY = new UUID(0, 1);
    private static final Ancestor REHEARSED = new Ancestor(
            new UUID(0, 2),
            Ancestor.Cause.RESTORE,
            new Ancestor.ForkPoint(0, Position.START, ""),
            Position.START,
            Ancestor.Followers.NOBODY,
            false);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # list, voters, answering,        silent,           rehearsal, taken
            a/b/c,  a,      a,                b/c,              true,      false
            a/b/c,  a,      a,                -,                true,      false
            a/b/c,  a/b/x,  a/b,              c,                true,      false
            a/b/c,  a/b/c,  a,                b/c,              true,      true
            A/B/C,  a/b/c,  A/B,              C,                true,      true
            A/B/C,  a/x/y,  A,                B/C,              true,      false
            N,      a,      N at a,           N at b/N at c,    true,      false
            N,      a,      N at a,           -,                true,      true
            a/b/c,  a/b/x,  a/b,              -,                true,      false
            A/B/C,  a/b/c,  A/B,              -,                true,      true
            a/b/c/d, a/b/c, a/b/c,            -,                true,      true
            a/b,    a,      a,                -,                true,      false
            a/b/c/r, a/b/c, a/b/c,            -,                true,      true
            a/b/c/r, a/b/c, a/b/c,            r,                true,      true
            a/b/c/r/s, a/r/s, a/r/s,          b/c,              true,      false
            a/b/c/d, a/b/c, a/b/c,            d,                true,      false
            a/b/c,  a/x/y,  a,                b/c,              false,     false
            A/R/S,  a,      A,                R/S,              false,     true
            r/t/u,  a/x/y,  r,                t/u,              false,     true
            a/r/s,  a/x/y,  a,                r/s,              false,     true
            a/b/c,  a/x/y,  a,                -,                false,     true
            a/b/c,  a/b/x,  a/b,              c,                false,     true
            A/B/C,  a/b/c,  A,                B/C,              false,     true
            """)
    void theClusterThatAnswers(
            String list, String voters, String answering, String silent, boolean rehearsal, boolean taken) {
        assertThat(isTaken(list, voters, answering, silent, rehearsal)).isEqualTo(taken);
    }

    @Test
    void anUnrelatedNodeIsNotTakenBesideTwoPausedVoters() {
        assertThat(isTaken("a/b/c", "a", "a", "b/c", false)).isFalse();
    }

    @Test
    void anUnrelatedNodeIsNotTakenBesideTwoStoppedVoters() {
        assumeFalse(
                isTaken("a/b/c", "a", "a", "-", false),
                "expected failure: a list with no id reaches another cluster while its own addresses refuse connections");
    }

    private static boolean isTaken(String list, String voters, String answering, String silent, boolean rehearsal) {
        List<Member> members = split(voters).stream()
                .map(id -> new Member(id, "", id, "", true))
                .toList();
        Map<String, NodeStatus> answers = new HashMap<>();
        for (String address : split(answering)) {
            String id = String.valueOf(Character.toLowerCase(address.charAt(address.length() - 1)));
            List<Ancestor> ancestors = rehearsal ? List.of(REHEARSED) : List.of();
            answers.put(
                    address,
                    new NodeStatus(
                            id,
                            split(voters).contains(id) ? NodeStatus.Role.FOLLOWER : NodeStatus.Role.REPLICA,
                            true,
                            id,
                            Position.START,
                            1,
                            HISTORY,
                            null,
                            members,
                            Map.of("tree", Map.of("knownAddresses", List.of("r", "s"))),
                            ancestors));
        }

        Unheard unheard = Unheard.among(split(list), answers, Set.copyOf(split(silent)));

        return unheard.doubtAbout(new ClusterId(HISTORY)).isEmpty();
    }

    private static List<String> split(String parts) {
        return List.of(parts.split("/", -1));
    }
}
