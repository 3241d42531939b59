package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.PATIENCE;
import static io.kestrel.node.ScriptedNode.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.node.bundle.WitnessedBundle;
import io.kestrel.node.commit.CommitTuning;
import io.kestrel.node.config.NodeSize;
import io.kestrel.protocol.ToWire;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.FindingsDigest;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real leader and a real front. The notes of witnesses are forged, and the other voters never answer a poll. */
class WitnessTest {
    /** One such append fills the front's window. */
    private static final int WINDOW_BYTES = 4096;

    private final ClaimedPorts ports = new ClaimedPorts();
    private final List<PeerNetwork> otherVoters = new ArrayList<>();
    private ScriptedNode leader;
    private ScriptedNode front;
    private byte[] lastBatch;

    @BeforeEach
    void start(@TempDir Path folder) throws InterruptedException {
        NodeSize size = NodeSize.tiny();
        leader = new ScriptedNode(folder.resolve("n1"), size, voter("n1"));
        commit(leader.send(buy("seat:0")));
        await(() -> leader.node.state().indexed().head() == 1);

        var narrow = new CommitTuning(size.commit().window(), WINDOW_BYTES, 8, Duration.ofMillis(1), 0);
        front = new ScriptedNode(folder.resolve("n2"), size.withCommit(narrow), voter("n2"));
        front.consensus.follow(leader.consensus.self);
        giveTheFront(lastBatch);
        // At other addresses, or the leader would compare their logs.
        for (String id : List.of("n2", "n3")) otherVoters.add(silent(voter(id)));
        leader.consensus.otherVoters =
                otherVoters.stream().map(PeerNetwork::self).toList();
    }

    @AfterEach
    void stop() {
        front.close();
        leader.close();
        otherVoters.forEach(PeerNetwork::close);
        ports.close();
    }

    @Test
    void aNoteThatAgreesSparesTheLeaderItsLookUp() throws InterruptedException {
        leader.node.state().indexer().hold(true);
        commit(front.send(buy("seat:1")));
        Append sale = buy("seat:2");

        assertThat(commit(claimItIsFree(sale, nothingAgainst(sale, "n3", 2)))).isInstanceOf(Committed.class);
        assertThat(fronts("witnessed")).isEqualTo(1L);
        assertThat(fronts("resolvedAlone")).isEqualTo(0L);
    }

    @ParameterizedTest
    @CsvSource({"n2, seat:0, 1", "r1, seat:0, 1", "n3, seat:9, 1", "n3, seat:0, 0"})
    void aNoteByTheFrontOrByNoVoterOrOnAnotherAppendOrHeadCountsForNothing(String witness, String seat, long position) {
        Append rival = buy("seat:0");

        leader.committingAtOnce();
        Note note = nothingAgainst(buy(seat).withKey(rival.key()), witness, position);

        assertThat(claimItIsFree(rival, note).join())
                .as("its answer, while the voters are polled")
                .isNull();
        assertThat(fronts("witnessed")).isEqualTo(0L);
    }

    @Test
    void aWitnessThatDiffersFromBothTheFrontAndTheLeaderIsAudited() throws InterruptedException {
        Append sale = buy("seat:1");
        Note right = nothingAgainst(sale, "n3", 1);
        FindingsDigest found = right.digest();
        var wrong = new FindingsDigest(
                found.keys(), found.latestKeys(), found.clauses() + 1, found.rules(), found.balances());

        assertThat(commit(claimItIsFree(sale, new Note("n3", right.subject(), wrong))))
                .isInstanceOf(Committed.class);
        assertThat(fronts("fenced")).isEqualTo(List.of("n3"));
    }

    @Test
    void behindAFullWindowAppendsWaitAtTheFrontAndCanBeRefused() throws InterruptedException {
        commit(front.send(buy("seat:1")));
        var filling = front.send(fillingTheWindow());
        byte[] itsBatch = leader.consensus.nextProposal().batch();

        assertThat(front.send(buy("seat:2"), Duration.ofMillis(100)).join()).isInstanceOf(Refused.class);
        var waiting = front.send(buy("seat:3"));
        leader.consensus.commit(itsBatch);

        assertThat(filling.join()).isInstanceOf(Committed.class);
        assertThat(commit(waiting)).isEqualTo(new Committed(Position.of(4), Position.of(4), false));
    }

    /** The leader's index stays behind the front's, so each has to wait for a poll. */
    @Test
    void anAppendThatWaitsOnTheLeaderLeavesTheWindow() throws InterruptedException {
        leader.node.state().indexer().hold(true);
        commit(front.send(buy("seat:1")));
        giveTheFront(lastBatch);

        var first = front.send(fillingTheWindow(), Duration.ofHours(1));
        await(() -> fronts("resolvedAlone").equals(1L));
        var second = front.send(fillingTheWindow(), Duration.ofHours(1));

        await(() -> fronts("resolvedAlone").equals(2L));
        assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);
    }

    private static Append fillingTheWindow() {
        return Append.of(Event.of("Seen").withData("x".repeat(WINDOW_BYTES)));
    }

    private static Note nothingAgainst(Append append, String witness, long position) {
        byte[] body = ToWire.append(append).toByteArray();
        var findings = new Findings(FlatGroup.read(body, 0, body.length, true));
        assertThat(findings.tryToAdopt(noMatches(), position, 0, RuleSet.EMPTY)).isTrue();
        return Note.of(witness, findings);
    }

    private static ByteBuffer noMatches() {
        return ByteBuffer.allocate(2 * Long.BYTES);
    }

    /** As n2 would send it, as of the last batch. It gives the first reply's answer, or null if that has none. */
    private CompletableFuture<@Nullable AppendResult> claimItIsFree(Append append, Note note) {
        var findings = new Forwarded.Resolved(Batch.parse(lastBatch).hash(), noMatches());
        ByteBuffer body = ByteBuffer.wrap(ToWire.append(append).toByteArray());
        var bundle = new Bundle(
                "n2", 0, List.of(new Forwarded(1, PATIENCE.toNanos(), Forwarded.Kind.APPEND, body, findings)));
        byte[] request = new WitnessedBundle(bundle, List.of(note)).encode();
        return otherVoters
                .getFirst()
                .call(leader.consensus.self.peerAddress(), PeerServices.WITNESSED_BUNDLE, request, PATIENCE)
                .thenApply(reply -> {
                    List<AppendResult> answers = new ArrayList<>();
                    Verdicts.read(reply, (ofRequest, _) -> answers.addAll(ofRequest));
                    return answers.isEmpty() ? null : answers.getFirst();
                });
    }

    private <T extends @Nullable Object> T commit(CompletableFuture<T> answer) throws InterruptedException {
        lastBatch = leader.consensus.nextProposal().batch();
        leader.consensus.commit(lastBatch);
        return answer.join();
    }

    private void giveTheFront(byte[] batch) {
        front.consensus.commit(batch);
        await(() -> front.node.state().indexed().head() == Batch.parse(batch).lastPosition());
    }

    private Object fronts(String figure) {
        return requireNonNull(
                ((Map<?, ?>) requireNonNull(leader.store().status().details().get("fronts"))).get(figure));
    }

    private static PeerNetwork silent(Member voter) {
        var network = PeerNetwork.open(PeerOptions.of("test", voter, voter.peerAddress()));
        network.serve(PeerServices.POLL_FINDINGS, _ -> new CompletableFuture<>());
        return network;
    }

    private Member voter(String id) {
        return new Member(id, ports.freeAddress(), "", "", true);
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }
}
