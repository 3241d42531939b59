package io.kestrel.node.heal;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.segment.UnlinkedOutline;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The other voters, as healing sees them: checks on the hash chain, and sources of entries. Calls block. */
final class RepairPeers {
    private static final Logger LOG = LoggerFactory.getLogger(RepairPeers.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(15);

    /** The voters at one moment: the peer addresses of the others by id, and whether this node is one too. */
    record Roll(Map<String, String> others, boolean includesSelf) {
        int size() {
            return others.size() + (includesSelf ? 1 : 0);
        }
    }

    private final String self;
    private final PeerNetwork network;
    private final Map<String, String> configured;
    private final BooleanSupplier apart;
    private volatile Supplier<List<Member>> members = List::of;
    private volatile String lastSource = "";

    RepairPeers(String self, PeerNetwork network, Map<String, String> configured, BooleanSupplier apart) {
        this.apart = apart;
        this.self = self;
        this.network = network;
        this.configured = configured;
    }

    /** Until consensus knows better, the voters are those this node was started with. */
    void follow(Supplier<List<Member>> current) {
        members = current;
    }

    Roll roll() {
        if (apart.getAsBoolean()) return new Roll(Map.of(), true);
        Map<String, String> all = new TreeMap<>();
        for (Member member : members.get()) {
            if (member.voter()) all.put(member.id(), member.peerAddress());
        }
        if (all.isEmpty()) all.putAll(configured);
        boolean includesSelf = all.remove(self) != null;
        return new Roll(all, includesSelf);
    }

    /** The addresses of the other voters, and of any that call in this history: an old log does not name those added since. */
    Collection<String> withCallers() {
        Map<String, String> all = new TreeMap<>(network.votersCallingWith(network.history()));
        all.putAll(roll().others());
        return all.values();
    }

    /** The answers by peer address, once all have come or failed, or sooner if they are {@code enough}. */
    Map<String, ChainReport> ask(Collection<String> addresses, long index, Predicate<Collection<ChainReport>> enough) {
        byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
        return poll(addresses, PeerServices.CHAIN_REPORT, request, ChainReport::decode, enough);
    }

    /** Like {@link #ask}, but voters that are behind their archive answer too. So these answers never make a majority. */
    Map<String, ChainReport> askAnyLog(Collection<String> addresses, long index) {
        return askAnyLog(addresses, index, _ -> false);
    }

    Map<String, ChainReport> askAnyLog(
            Collection<String> addresses, long index, Predicate<Collection<ChainReport>> enough) {
        byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
        return poll(addresses, PeerServices.CHAIN_REPORT_OF_ANY_LOG, request, ChainReport::decode, enough);
    }

    private <T> Map<String, T> poll(
            Collection<String> addresses,
            int service,
            byte[] request,
            Function<byte[], T> decoder,
            Predicate<Collection<T>> enough) {
        Map<String, T> heard = new ConcurrentHashMap<>();
        var done = new CompletableFuture<Boolean>();
        var calls = addresses.stream()
                .map(address -> network.call(address, service, request, POLL_TIMEOUT)
                        .thenAccept(answer -> {
                            heard.put(address, decoder.apply(answer));
                            if (enough.test(List.copyOf(heard.values()))) done.complete(true);
                        }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(calls).whenComplete((_, _) -> done.complete(true));
        done.join();
        return new TreeMap<>(heard);
    }

    /** Like {@link #ask}, of all the other voters. One that has no outline yet is left out. */
    Collection<UnlinkedOutline> askOutlines(Predicate<Collection<UnlinkedOutline>> enough) {
        return poll(
                        roll().others().values(),
                        PeerServices.UNLINKED_OUTLINE,
                        new byte[0],
                        answer -> Objects.requireNonNull(UnlinkedOutline.parse(answer)),
                        enough)
                .values();
    }

    /** Like {@link #ask}, for one small entry as it is sent. A voter that lacks that fingerprint answers with no bytes. */
    Map<String, ByteBuffer> askEntry(
            Collection<String> addresses, Fingerprint entry, Predicate<Collection<ByteBuffer>> enough) {
        byte[] request = new EntryRequest(entry.index(), entry.index(), entry).encode();
        return poll(addresses, PeerServices.ENTRIES, request, ByteBuffer::wrap, enough);
    }

    /** From the first voter that has them, starting with the one that last had some. */
    List<LogEntry> fetch(EntryRequest request) {
        List<String> addresses = new ArrayList<>(withCallers());
        if (addresses.remove(lastSource)) addresses.addFirst(lastSource);
        for (String address : addresses) {
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer answer = download(address, request, arena);
                List<LogEntry> entries = decodeInTurn(request, answer);
                if (entries.isEmpty()) continue;
                lastSource = address;
                return entries;
            } catch (CompletionException | IllegalArgumentException failure) {
                LOG.debug("{} gave no entries", address, failure);
            }
        }
        return List.of();
    }

    /** A large answer moves out of the heap, which has no room for it beside its entries. */
    private ByteBuffer download(String address, EntryRequest request, Arena arena) {
        byte[] answer = network.call(
                        address, PeerNetwork.Lane.BULK, PeerServices.ENTRIES, request.encode(), FETCH_TIMEOUT)
                .join();
        if (answer.length <= LargeEntryLock.SMALL_ENTRY_BYTES) return ByteBuffer.wrap(answer);
        try (var turn = LargeEntryLock.forEntryOf(answer.length)) {
            turn.leaveBehind(answer);
            return arena.allocateFrom(ValueLayout.JAVA_BYTE, answer).asByteBuffer();
        }
    }

    private static List<LogEntry> decodeInTurn(EntryRequest request, ByteBuffer answer) {
        try (var _ = LargeEntryLock.forEntryOf(answer.remaining())) {
            return request.decodeAnswer(answer);
        }
    }
}
