package io.kestrel.lab.bench.peers;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.peers.wire.EtcdWire.*;
import io.kestrel.lab.bench.peers.wire.KVGrpc;
import io.kestrel.lab.bench.peers.wire.MaintenanceGrpc;
import io.kestrel.lab.bench.spread.Peer;
import io.kestrel.lab.bench.spread.Purchase;
import io.kestrel.lab.bench.spread.Shop;
import io.kestrel.model.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three etcd members, driven at their leader. Every sale rewrites one key for each of its tags, so that key's version
 * counts the tag's events, and a guard on its revision is the append's condition.
 */
public final class Etcd implements Peer {
    private static final int MEMBERS = 3;
    private static final int CONNECTIONS = 8;

    @Override
    public String name() {
        return "etcd";
    }

    @Override
    public boolean replicated() {
        return true;
    }

    @Override
    public Optional<String> missing() {
        return Servers.onPath("etcd").isPresent() ? Optional.empty() : Optional.of("Try 'apt install etcd-server'.");
    }

    @Override
    public Shop open(Path folder, Meter meter) {
        return PeerShop.open(folder, meter, Etcd::start);
    }

    private static Store start(Servers servers) {
        int[] clientPorts = IntStream.range(0, MEMBERS).map(i -> servers.port()).toArray();
        List<String> peerUrls =
                IntStream.range(0, MEMBERS).mapToObj(i -> url(servers.port())).toList();
        String cluster = IntStream.range(0, MEMBERS)
                .mapToObj(i -> "m" + i + "=" + peerUrls.get(i))
                .collect(Collectors.joining(","));
        List<Child> members = new ArrayList<>();
        for (int i = 0; i < MEMBERS; i++) {
            var command = new ProcessBuilder(
                    "etcd",
                    "--name=m" + i,
                    "--data-dir=" + servers.folder().resolve("m" + i),
                    "--listen-client-urls=" + url(clientPorts[i]),
                    "--advertise-client-urls=" + url(clientPorts[i]),
                    "--listen-peer-urls=" + peerUrls.get(i),
                    "--initial-advertise-peer-urls=" + peerUrls.get(i),
                    "--initial-cluster=" + cluster,
                    "--quota-backend-bytes=" + (8L << 30),
                    // With GOGC, this gave a quarter more than the defaults.
                    "--backend-batch-limit=1000");
            command.environment().put("GOGC", "400");
            members.add(servers.start("m" + i, command));
        }
        List<ManagedChannel> channels =
                Arrays.stream(clientPorts).mapToObj(servers::channel).toList();
        servers.await(members.getFirst(), () -> channels.stream().anyMatch(Etcd::leads));
        int leader = IntStream.range(0, MEMBERS)
                .filter(i -> leads(channels.get(i)))
                .findAny()
                .orElseThrow();
        return new Store(Stream.generate(() -> KVGrpc.newStub(servers.channel(clientPorts[leader])))
                .limit(CONNECTIONS)
                .toList());
    }

    private static boolean leads(ManagedChannel member) {
        Standing standing = MaintenanceGrpc.newBlockingStub(member)
                .withDeadlineAfter(5, TimeUnit.SECONDS)
                .status(Nothing.getDefaultInstance());
        return standing.getLeader() == standing.getSender().getMember();
    }

    private static String url(int port) {
        return "http://" + Servers.HOST + ":" + port;
    }

    private record Store(List<KVGrpc.KVStub> connections) implements PeerStore {
        @Override
        public CompletableFuture<Attempt> attempt(Purchase purchase) {
            KVGrpc.KVStub kv = connections.get(ThreadLocalRandom.current().nextInt(connections.size()));
            Transaction read = Transaction.newBuilder()
                    .addSteps(get(purchase.seatTag()))
                    .addSteps(get(purchase.fanTag()))
                    .build();
            return Replies.<Outcome>to(replies -> kv.txn(read, replies)).thenCompose(replies -> {
                Found.Entry seat = entry(replies.getFirst(), 0);
                Found.Entry fan = entry(replies.getFirst(), 1);
                if (seat.getTimesWritten() > 0 || fan.getTimesWritten() >= Purchase.TICKETS_PER_FAN) {
                    return CompletableFuture.completedFuture(Attempt.REFUSED);
                }
                Transaction write = Transaction.newBuilder()
                        .addGuards(unchanged(purchase.seatTag(), seat))
                        .addGuards(unchanged(purchase.fanTag(), fan))
                        .addSteps(put(
                                saleKey(purchase),
                                ByteString.copyFrom(purchase.data().sharedArray())))
                        .addSteps(put(purchase.seatTag(), ByteString.EMPTY))
                        .addSteps(put(purchase.fanTag(), ByteString.EMPTY))
                        .addSteps(put(purchase.showTag(), ByteString.EMPTY))
                        .build();
                return Replies.<Outcome>to(answers -> kv.txn(write, answers))
                        .thenApply(answers -> answers.getFirst().getGuardsHeld() ? Attempt.SOLD : Attempt.CONFLICT);
            });
        }

        @Override
        public void scan(BiConsumer<String, String> sales) {
            Get.Builder next = Get.newBuilder().setKey("/").setEnd("/~").setLimit(100_000);
            for (boolean more = true; more; ) {
                Found page = Replies.<Found>to(replies -> connections.getFirst().range(next.build(), replies))
                        .join()
                        .getFirst();
                for (Found.Entry sale : page.getEntriesList()) {
                    String[] parts = sale.getKey().split("/");
                    sales.accept(parts[2], parts[3]);
                    next.setKey(sale.getKey() + "\0");
                }
                more = page.getMore();
            }
        }

        private static String saleKey(Purchase purchase) {
            return "/" + Keys.next() + "/" + purchase.seatTag() + "/" + purchase.fanTag();
        }

        private static Found.Entry entry(Outcome read, int step) {
            Found found = read.getResults(step).getFound();
            return found.getEntriesCount() == 0 ? Found.Entry.getDefaultInstance() : found.getEntries(0);
        }

        /** A stale read is safe, and much cheaper: the append checks it again, and counts never fall. */
        private static Transaction.Step.Builder get(String key) {
            return Transaction.Step.newBuilder()
                    .setGet(Get.newBuilder().setKey(key).setLocal(true));
        }

        private static Transaction.Step.Builder put(String key, ByteString value) {
            return Transaction.Step.newBuilder()
                    .setPut(Transaction.Put.newBuilder().setKey(key).setValue(value));
        }

        private static Transaction.Guard.Builder unchanged(String key, Found.Entry read) {
            return Transaction.Guard.newBuilder()
                    .setKey(key)
                    .setSubject(Transaction.Guard.Subject.LAST_WRITTEN)
                    .setLastWritten(read.getLastWritten());
        }
    }
}
