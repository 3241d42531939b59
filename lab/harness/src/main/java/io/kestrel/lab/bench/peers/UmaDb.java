package io.kestrel.lab.bench.peers;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.spread.Peer;
import io.kestrel.lab.bench.spread.Purchase;
import io.kestrel.lab.bench.spread.Shop;
import io.kestrel.lab.umadb.DCBGrpc;
import io.kestrel.lab.umadb.UmaWire.*;
import io.kestrel.model.Keys;
import io.kestrel.sequencer.turns.Attempt;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One UmaDB server. It is a DCB store too, so the purchase is the same as on Kestrel, but nothing is replicated. */
public final class UmaDb implements Peer {
    private static final int CONNECTIONS = 16;

    @Override
    public String name() {
        return "umadb";
    }

    @Override
    public boolean replicated() {
        return false;
    }

    @Override
    public Optional<String> missing() {
        if (Servers.onPath("umadb").isPresent()) return Optional.empty();
        return Optional.of("Try 'pip install umadb', and put its 'umadb' on the PATH.");
    }

    @Override
    public Shop open(Path folder, Meter meter) {
        return PeerShop.open(folder, meter, UmaDb::start);
    }

    private static Store start(Servers servers) {
        int port = servers.port();
        var command = new ProcessBuilder(
                "umadb",
                "--listen=" + Servers.HOST + ":" + port,
                "--db-path=" + servers.folder().resolve("uma.db"));
        // Through the environment, so that other settings can be tried without changing this.
        command.environment().putIfAbsent("UMADB_PAGE_CACHE_MAX_MB", "4096");
        command.environment().putIfAbsent("UMADB_PIPELINED_WRITER", "true");
        Child server = servers.start("umadb", command);
        ManagedChannel probe = servers.channel(port);
        servers.await(server, () -> {
            DCBGrpc.newBlockingStub(probe).read(Search.getDefaultInstance()).forEachRemaining(page -> {});
            return true;
        });
        return new Store(Stream.generate(() -> DCBGrpc.newStub(servers.channel(port)))
                .limit(CONNECTIONS)
                .toList());
    }

    private record Store(List<DCBGrpc.DCBStub> connections) implements PeerStore {
        @Override
        public CompletableFuture<Attempt> attempt(Purchase purchase) {
            DCBGrpc.DCBStub store = connections.get(ThreadLocalRandom.current().nextInt(connections.size()));
            AnyOf query = AnyOf.newBuilder()
                    .addItems(AnyOf.Tagged.newBuilder().addTags(purchase.seatTag()))
                    .addItems(AnyOf.Tagged.newBuilder().addTags(purchase.fanTag()))
                    .build();
            return Replies.<Page>to(replies ->
                            store.read(Search.newBuilder().setQuery(query).build(), replies))
                    .thenCompose(pages -> {
                        int tickets = 0;
                        var unless = Write.Unless.newBuilder().setQuery(query);
                        for (Page page : pages) {
                            if (page.hasHead()) unless.setAfter(page.getHead());
                            for (Page.Entry entry : page.getEntriesList()) {
                                boolean taken = entry.getFact().getTagsList().contains(purchase.seatTag());
                                if (taken || ++tickets >= Purchase.TICKETS_PER_FAN)
                                    return CompletableFuture.completedFuture(Attempt.REFUSED);
                            }
                        }
                        Write write = Write.newBuilder()
                                .addFacts(sale(purchase))
                                .setUnless(unless)
                                .build();
                        return Replies.<Written>to(replies -> store.append(write, replies))
                                .handle(Store::outcome);
                    });
        }

        @Override
        public void scan(BiConsumer<String, String> sales) {
            DCBGrpc.newBlockingStub(connections.getFirst().getChannel())
                    .read(Search.getDefaultInstance())
                    .forEachRemaining(page -> {
                        for (Page.Entry entry : page.getEntriesList())
                            sales.accept(
                                    entry.getFact().getTags(0), entry.getFact().getTags(1));
                    });
        }

        private static Fact.Builder sale(Purchase purchase) {
            return Fact.newBuilder()
                    .setType("SeatSold")
                    .addAllTags(List.of(purchase.seatTag(), purchase.fanTag(), purchase.showTag()))
                    .setData(ByteString.copyFrom(purchase.data().sharedArray()))
                    .setId(Keys.next());
        }

        private static Attempt outcome(@Nullable List<Written> written, @Nullable Throwable failure) {
            if (failure == null) return Attempt.SOLD;
            if (Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION) return Attempt.CONFLICT;
            throw new CompletionException(failure);
        }
    }
}
