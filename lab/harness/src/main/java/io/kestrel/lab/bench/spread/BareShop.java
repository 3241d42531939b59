package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Step;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Sells through {@link BareServer}s, so the nodes get no help against overload. A buyer who is refused leaves. One whose
 * call is lost or in doubt sends it again.
 */
final class BareShop extends TestBedShop {

    private final EventLoopGroup loops;
    private final List<BareServer> servers;

    BareShop(TestBed bed, int serverCount, Protocol protocol) {
        super(bed);
        int threads = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);
        loops = new MultiThreadIoEventLoopGroup(threads, NioIoHandler.newFactory()) {
            // By default a loop may leave its sockets unread for a second, which would be the driver's wait.
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... args) {
                return new SingleThreadIoEventLoop(
                        this, executor, io, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), 1);
            }
        };
        List<String> httpAddresses =
                bed.cluster().nodes().stream().map(node -> node.spec().http()).toList();
        servers = IntStream.range(0, serverCount)
                .<BareServer>mapToObj(number -> switch (protocol) {
                    case UNARY -> new UnaryServer(number, loops.next(), bed.addresses());
                    case HTTP -> new JsonServer(number, loops.next(), httpAddresses);
                    case BARE, CLIENT -> new StreamServer(number, loops.next(), bed.addresses());
                })
                .toList();
    }

    @Override
    public void buy(Purchase purchase, long intendedNanos) {
        Meter.Call call = meter().begin(intendedNanos);
        if (call == null) return;
        BareServer server = servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
        server.loop().execute(() -> new Buyer(server, purchase, call).read());
    }

    @Override
    public void close() {
        servers.forEach(server -> server.loop().execute(server::close));
        loops.shutdownGracefully(100, 2_000, TimeUnit.MILLISECONDS);
    }

    private final class Buyer {
        private final BareServer server;
        private final Meter.Call call;
        private final Order order;
        private final Query seat;
        private final Query fan;
        private int conflicts;

        Buyer(BareServer server, Purchase purchase, Meter.Call call) {
            this.server = server;
            this.call = call;
            order = purchase.toOrder("");
            seat = TicketEvents.ofSeat(order.show(), order.seats().getFirst());
            fan = TicketEvents.ticketsOf(order.fan(), Rules.STANDARD).taken();
        }

        void read() {
            Read facts = Read.of(Selection.count(seat), Selection.count(fan)).with(Consistency.ANY);
            server.read(facts, this::decide, failure -> {
                if (failure instanceof AppendResult.Unknown) read();
                else call.unanswered(failure.toString());
            });
        }

        private void decide(ReadResult facts) {
            if (facts.first().count() > 0 || facts.matches().get(1).count() >= Purchase.TICKETS_PER_FAN) {
                Refusal reason = facts.first().count() > 0 ? Refusal.SEAT_TAKEN : Refusal.FAN_LIMIT;
                // Its read may lag, so the refusal need not be recent.
                bed.ledger().refused(order, reason, facts.head(), Rules.STANDARD, 0);
                call.declined(conflicts);
                return;
            }
            append(Append.of(TicketEvents.sold(order)).onlyIf(Clause.noneAfter(seat.or(fan), facts.head())), false);
        }

        private void append(Append sale, boolean inDoubt) {
            server.append(sale, answer -> {
                switch (answer) {
                    case AppendResult.Committed committed -> {
                        bed.ledger().acknowledged(committed, sale.events());
                        call.committed(Step.SALE, 1, conflicts);
                    }
                    case AppendResult.Conflict _ -> {
                        conflicts++;
                        read();
                    }
                    case AppendResult.Declined declined -> throw new IllegalStateException(declined.explanation());
                    case AppendResult.Unknown _ -> append(sale, true);
                    case AppendResult.Refused refused
                    when inDoubt ->
                        server.loop()
                                .schedule(
                                        () -> append(sale, true),
                                        refused.retryAfter().toNanos(),
                                        TimeUnit.NANOSECONDS);
                    case AppendResult other -> call.unanswered(other.toString());
                }
            });
        }
    }
}
