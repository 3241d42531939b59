package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.disks.Mutations;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Member;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.WitnessWire;
import io.kestrel.node.bundle.WitnessedBundle;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.sequencer.FindingsDigest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Mangled requests, in sound frames, to each service that a node offers beside those of consensus. */
class PeerFuzzTest extends RealProcessTest {
    private static final int WAVES = 40;
    private static final int CALLS_AT_ONCE = 50;
    private static final Duration GIVE_UP = Duration.ofMillis(200);

    /** A mangled copy may be a sound rule. None can decline a sale, whose type this does not name. */
    private static final Rule RULE = Rule.onPrefix("r", "p", 1, "Taken").less("Back");

    @SuppressWarnings("ArrayRecordComponent")
    private record Sample(int service, byte[] request) {}

    @Test
    void theyStopNoNodeAndChangeNothingThatWasCommitted() {
        start(1);
        LocalNode node = cluster.nodes().getFirst();
        committed(client().append(sale("A1", "ada")));
        List<StoredEvent> before = logOfEveryNode();
        var self = new Member("r9", "127.0.0.1:0", "", "", false);
        String name = node.command().get(node.command().indexOf("--cluster") + 1);
        PeerNetwork attacker = closedAfterwards(PeerNetwork.open(PeerOptions.of(name, self, self.peerAddress())));
        attacker.setHistory(Objects.requireNonNull(node.awaitReady().history()));
        String address = node.spec().peer();

        byte[] report = attacker.call(address, PeerServices.CHAIN_REPORT, number(Long.MAX_VALUE), PATIENCE)
                .join();
        Fingerprint tip = Fingerprint.readFrom(ByteBuffer.wrap(report).position(2 + Long.BYTES));
        for (Sample sample : samples(tip)) {
            assertThat(attacker.call(address, sample.service, sample.request, PATIENCE)
                            .join())
                    .as("the answer to a sound request for service %d", sample.service)
                    .isNotEmpty();
            for (int wave = 0; wave < WAVES; wave++) {
                CompletableFuture.allOf(IntStream.range(wave * CALLS_AT_ONCE, (wave + 1) * CALLS_AT_ONCE)
                                .mapToObj(seed -> attacker.call(
                                        address, sample.service, Mutations.of(sample.request, seed), GIVE_UP))
                                .toArray(CompletableFuture<?>[]::new))
                        .exceptionally(_ -> null)
                        .join();
            }
            assertThat(node.isAlive()).as("after service %d", sample.service).isTrue();
        }

        byte[] malformed = ruleChange(RuleChange.set(RULE.less("Taken")));
        attacker.call(address, PeerServices.BUNDLE, malformed, PATIENCE)
                .exceptionally(_ -> null)
                .join();

        committed(client().append(sale("A2", "bo")));
        assertThat(logOfEveryNode()).startsWith(before.toArray(StoredEvent[]::new));
        for (Rule rule : client().admin().rules()) Limits.validate(RuleChange.set(rule));
        assertThat(node.awaitReady().details().toString()).contains("damagedSegments=0");
    }

    private static List<Sample> samples(Fingerprint tip) {
        var entries =
                ByteBuffer.allocate(2 * Long.BYTES + tip.bytes()).putLong(1).putLong(tip.index());
        Append limited = Append.of(Event.of("Taken", "pool"))
                .within(Limit.atMost(1, Query.typeAndTags("Taken", "pool")).less(Query.typeAndTags("Back", "pool")));
        var start = new Fingerprint(0, 0, ChainHead.EMPTY);
        return List.of(
                new Sample(PeerServices.CHAIN_REPORT, number(1)),
                new Sample(PeerServices.ENTRIES, tip.writeTo(entries).array()),
                new Sample(PeerServices.FEED, feedRequest(Wish.ENTRIES, start)),
                new Sample(PeerServices.FEED, feedRequest(Wish.PLACE, tip)),
                new Sample(PeerServices.FEED, feedRequest(Wish.COMPARISON, tip)),
                new Sample(
                        PeerServices.SUBTREE_SUMMARY,
                        branch(new Encoder().text("n9")).toBytes()),
                new Sample(PeerServices.POLL_FINDINGS, poll(true, tip, limited)),
                new Sample(PeerServices.POLL_FINDINGS, poll(false, tip, sale("A1", "cy"))),
                new Sample(PeerServices.WITNESS, question(tip, limited)),
                new Sample(PeerServices.WITNESSED_BUNDLE, witnessed(bundle(tip, limited))),
                new Sample(PeerServices.BUNDLE, bundle(tip, limited)),
                new Sample(PeerServices.RELAYED_BUNDLE, bundle(tip, limited)),
                new Sample(PeerServices.BUNDLE, group(Group.of(sale("B1", "cy")))),
                new Sample(PeerServices.RELAYED_BUNDLE, group(Group.of(sale("B1", "cy")))),
                new Sample(PeerServices.BUNDLE, group(Group.of(limited))),
                new Sample(PeerServices.BUNDLE, group(Group.abandoning("order-1"))),
                new Sample(PeerServices.BUNDLE, ruleChange(new RuleChange(RULE.name(), RULE, "set"))),
                new Sample(PeerServices.RELAYED_BUNDLE, ruleChange(new RuleChange(RULE.name(), null, "remove"))));
    }

    private enum Wish {
        PLACE,
        ENTRIES,
        COMPARISON
    }

    private static byte[] feedRequest(Wish wish, Fingerprint last) {
        Encoder out = member(new Encoder().choice(wish));
        branch(out.fingerprint(last).flag(true));
        // The largest entry that it takes whole, and how much it has of the next.
        out.number(wish == Wish.ENTRIES ? 1 << 20 : 0).number(0);
        // The zones of the asker and of its branch's one member, and no vacancies by zone.
        return out.text("").text("").number(0).toBytes();
    }

    private static Encoder branch(Encoder out) {
        return member(out.number(3).number(1)).flag(true).text("127.0.0.1:1").number(2);
    }

    private static Encoder member(Encoder out) {
        return out.text("r9")
                .text("127.0.0.1:1")
                .text("127.0.0.1:2")
                .text("127.0.0.1:3")
                .flag(false);
    }

    private static byte[] poll(boolean isQuick, Fingerprint tip, Append append) {
        byte[] body = ToWire.append(append).toByteArray();
        long position = tip.chain().position();
        byte[] header = new Encoder()
                .flag(isQuick)
                .number(position)
                .number(tip.chain().timestampMillis())
                .number(7)
                .number(PATIENCE.toNanos())
                .number(position)
                .flag(true)
                .toBytes();
        return ByteBuffer.allocate(header.length + Integer.BYTES + body.length)
                .put(header)
                .putInt(body.length)
                .put(body)
                .array();
    }

    private static byte[] question(Fingerprint tip, Append append) {
        ByteString body = ToWire.append(append).toByteString();
        return WitnessWire.Question.newBuilder()
                .setPosition(tip.chain().position())
                .setTimestampMillis(tip.chain().timestampMillis())
                .addClients(7)
                .addIsLone(true)
                .addLengths(body.size())
                .setBodies(body)
                .build()
                .toByteArray();
    }

    private static byte[] witnessed(byte[] bundle) {
        var note = new Note("n2", 1, new FindingsDigest(0, 0, 0, 0, 0));
        return new WitnessedBundle(Bundle.decode(bundle), List.of(note, note)).encode();
    }

    private static byte[] bundle(Fingerprint tip, Append withOneLimit) {
        var findings = new Forwarded.Resolved(tip.chain().hash(), ByteBuffer.allocate(2 * Long.BYTES));
        ByteBuffer append = ByteBuffer.wrap(ToWire.append(withOneLimit).toByteArray());
        ByteBuffer change =
                ByteBuffer.wrap(RuleWire.toWire(RuleChange.set(RULE)).toByteArray());
        List<Forwarded> requests = List.of(
                new Forwarded(7, PATIENCE.toNanos(), Forwarded.Kind.APPEND, append, findings),
                new Forwarded(7, PATIENCE.toNanos(), Forwarded.Kind.RULE_CHANGE, change, null));
        return new Bundle("n1", 0, requests).encode();
    }

    private static byte[] group(Group group) {
        return forwarded(Forwarded.Kind.GROUP, ToWire.group(group));
    }

    private static byte[] ruleChange(RuleChange change) {
        return forwarded(Forwarded.Kind.RULE_CHANGE, RuleWire.toWire(change));
    }

    private static byte[] forwarded(Forwarded.Kind kind, Message message) {
        var request = new Forwarded(7, PATIENCE.toNanos(), kind, ByteBuffer.wrap(message.toByteArray()), null);
        return new Bundle("n1", 0, List.of(request)).encode();
    }

    private static byte[] number(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
