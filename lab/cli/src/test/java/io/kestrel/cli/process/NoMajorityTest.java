package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Refused, not guessed. */
class NoMajorityTest extends RealProcessTest {
    @Test
    void aLeaderLeftAloneCommitsNothingAndItsAnswersHoldWhenTheOthersReturn() {
        start(3);
        LocalNode alone = cluster.leader();
        committed(at(alone).settle(sale("A0", "ada")));
        cluster.allBut(alone).forEach(LocalNode::kill);

        Map<Append, AppendResult> answers = new LinkedHashMap<>();
        await("a refusal", () -> {
            Append append = sale("B" + answers.size(), "bo");
            AppendResult answer = at(alone).tryOnce(append);
            assertThat(answer).isInstanceOfAny(Refused.class, Unknown.class);
            answers.put(append, answer);
            return answer instanceof Refused;
        });
        assertThat(at(alone).tryReadOnce(Selection.count(Query.ALL), Consistency.FRESH))
                .isEmpty();
        assertThat(at(alone)
                        .read(Selection.count(Query.ALL), Consistency.ANY)
                        .first()
                        .count())
                .isOne();

        cluster.startAll();
        cluster.awaitReady();
        List<Event> expected = new ArrayList<>(sale("A0", "ada").events());
        answers.forEach((append, answer) -> {
            if (answer instanceof Unknown) {
                committed(at(alone).settle(append));
                expected.addAll(append.events());
            }
        });
        assertThat(logOfEveryNode()).map(StoredEvent::event).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aFollowerLeftAloneRefusesTheFirstAppendOfItsLife() {
        start(3);
        LocalNode alone = cluster.followers().getFirst();
        cluster.allBut(alone).forEach(LocalNode::kill);
        alone.await("waiting for a leader", status -> status.leader() == null && status.waitingFor() != null);

        assertThat(at(alone).tryPatiently(sale("A1", "ada"))).isInstanceOf(Refused.class);
    }

    @Test
    void aFollowerLeftAloneSaysSoAtEveryDoor() throws IOException {
        start(3);
        LocalNode alone = cluster.followers().getFirst();
        // On two busy cores, loading the code of a first append can take all of the time that the one below is given.
        committed(at(alone).settle(sale("A0", "ada")));
        kestrel("append", "SeatSold").succeeded();
        cluster.allBut(alone).forEach(LocalNode::kill);
        alone.await("waiting for a leader", status -> status.leader() == null && status.waitingFor() != null);

        assertThat(at(alone).tryOnce(sale("A1", "ada"))).isInstanceOf(Refused.class);
        assertThat(alone.http()
                        .post("/v1/append", "{\"events\":[{\"type\":\"SeatSold\"}]}")
                        .code())
                .isEqualTo(503);
        kestrel("append", "SeatSold", "--timeout", "1").endedWith(ExitCode.UNAVAILABLE);
        assertThat(kestrel("status").endedWith(ExitCode.UNAVAILABLE).out()).contains("unreachable");
    }
}
