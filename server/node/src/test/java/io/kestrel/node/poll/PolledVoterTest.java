package io.kestrel.node.poll;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.RuleSet;
import io.kestrel.node.ClaimedPorts;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.History;
import io.kestrel.sequencer.Waitlist;
import io.kestrel.sequencer.flat.FlatGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PolledVoterTest {
    private static final long GREEDY = Caller.clientOf(1L << 50, 1);
    private static final long MODEST = Caller.clientOf(2L << 50, 1);

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Map<OpenQuestion, Opinion> heard = new HashMap<>();

    @Test
    void oneTokensSlowQuestionsKeepNoOthersFromTheVoter() throws InterruptedException {
        try (var ports = new ClaimedPorts();
                PeerNetwork leader = open("n1", ports);
                PeerNetwork voter = open("n2", ports)) {
            voter.serve(PeerServices.POLL_FINDINGS, bytes -> {
                PollRequest request = PollRequest.decode(bytes);
                return !request.isQuick() && request.parts().getFirst().client() == GREEDY
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(Opinion.encode(List.of(Opinion.None.UNABLE)));
            });
            var polled = new PolledVoter(
                    NodeEnvironment.SYSTEM,
                    voter.self(),
                    leader,
                    10_000,
                    tasks::add,
                    (question, _, opinion) -> heard.put(question, opinion));
            for (int question = 0; question < 30; question++) polled.ask(question(GREEDY, false));

            assertThat(answer(polled, question(GREEDY, false))).isEqualTo(Opinion.None.BUSY);
            assertThat(answer(polled, question(GREEDY, true))).isEqualTo(Opinion.None.UNABLE);
            assertThat(answer(polled, question(MODEST, false))).isEqualTo(Opinion.None.UNABLE);
        }
    }

    @Test
    void aQuestionLeavesOutTheEventsData() {
        for (int dataBytes : List.of(300, 4000, 1_000_000)) {
            OpenQuestion question =
                    question(MODEST, Event.of("Sold", "seat:1").withData(Data.wrap(new byte[dataBytes])));

            assertThat(question.toPart(System.nanoTime()).body().remaining()).isLessThan(100);
        }
    }

    /** Requests to another machine are compressed. */
    @Test
    void aLargeProbeStaysLargeOnTheWire() throws IOException {
        byte[] probe = PollRequest.largeProbe(10_000, 1);

        try (var packed = new DeflaterInputStream(new ByteArrayInputStream(probe))) {
            assertThat(packed.readAllBytes().length).isGreaterThan(9_900);
        }
        assertThat(PollRequest.decode(probe).parts()).isEmpty();
    }

    private Opinion answer(PolledVoter polled, OpenQuestion question) throws InterruptedException {
        polled.ask(question);
        polled.send(ChainHead.EMPTY);
        while (true) {
            if (heard.get(question) instanceof Opinion opinion) return opinion;
            tasks.take().run();
        }
    }

    private static OpenQuestion question(long client, boolean isQuick) {
        OpenQuestion question = question(client, Event.of("Sold", "t".repeat(1000)));
        question.isQuick = isQuick;
        return question;
    }

    private static OpenQuestion question(long client, Event event) {
        var emptyLog = (History)
                Proxy.newProxyInstance(History.class.getClassLoader(), new Class<?>[] {History.class}, (_, _, _) -> 0L);
        var findings = new Findings(FlatGroup.of(Group.of(Append.of(event))));
        return new OpenQuestion(
                findings.advance(emptyLog, RuleSet.EMPTY),
                new Waitlist(System::nanoTime),
                Caller.within(client, Duration.ofHours(1)),
                System.nanoTime());
    }

    private static PeerNetwork open(String id, ClaimedPorts ports) {
        var self = new Member(id, ports.freeAddress(), "", "", true);
        return PeerNetwork.open(PeerOptions.of("test", self, self.peerAddress()));
    }
}
