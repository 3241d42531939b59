package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.process.DrivenClient.Reply;
import io.kestrel.model.StoredEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Buyers who keep a driven client busy. Three want each seat, each fan wants eight, and every other call has its own key. */
final class Rush {
    private record Call(String seat, String fan, Reply reply) {}

    private final DrivenClient client;
    private final String prefix;
    private final AtomicInteger next = new AtomicInteger();
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final List<CompletableFuture<Void>> buyers;
    private volatile boolean stopping;

    Rush(DrivenClient client, String prefix) {
        this.client = client;
        this.prefix = prefix;
        buyers = IntStream.range(0, 8)
                .mapToObj(_ -> CompletableFuture.runAsync(this::buy, Thread::startVirtualThread))
                .toList();
    }

    private void buy() {
        while (!stopping) {
            int n = next.getAndIncrement();
            String seat = prefix + "seat:" + n / 3;
            String fan = prefix + "fan:" + n / 24 + "-" + n % 3;
            DrivenClient.Command command = client.buy(seat, fan);
            if (n % 2 == 0) command.key(prefix + n);
            calls.add(new Call(seat, fan, command.expect("accepted", "declined")));
        }
    }

    void awaitMoreAnswers() {
        int wanted = calls.size() + 100;
        await("more answers", () -> calls.size() >= wanted || buyers.stream().anyMatch(CompletableFuture::isDone));
    }

    void stop() {
        stopping = true;
        buyers.forEach(CompletableFuture::join);
    }

    /** The log holds exactly the sales that were reported, and each "no" is true. */
    void checkAgainst(List<StoredEvent> sales) {
        Map<String, StoredEvent> bySeat = new HashMap<>();
        for (StoredEvent sale : sales)
            assertThat(bySeat.put(prefix + "seat:" + sale.tagValue(prefix + "seat:"), sale))
                    .as("a second sale")
                    .isNull();
        Map<String, Long> byFan = sales.stream()
                .collect(Collectors.groupingBy(
                        sale -> prefix + "fan:" + sale.tagValue(prefix + "fan:"), Collectors.counting()));
        assertThat(byFan.values()).isNotEmpty().allMatch(tickets -> tickets <= 2);

        for (Call call : calls) {
            StoredEvent sale = bySeat.get(call.seat);
            boolean own = sale != null && sale.event().tags().contains(call.fan);
            call.reply.is(own ? "accepted" : "declined");
            if (sale != null && own) call.reply.has("first", sale.position().value());
            else if (call.reply.text("reason").equals("taken"))
                assertThat(sale).as("%s", call).isNotNull();
            else assertThat(byFan).as("%s", call.reply.has("reason", "limit")).containsEntry(call.fan, 2L);
        }
    }
}
