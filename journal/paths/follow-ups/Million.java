import io.kestrel.client.*;
import io.kestrel.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Lets a million holds fall due together beside 1,000 appends a second. Million ADDRESS */
class Million {
    static final int HOLDS = 1_000_000;

    public static void main(String[] arguments) throws Exception {
        try (var client = KestrelClient.connect(arguments[0])) {
            long due = System.currentTimeMillis() + 45_000;
            var open = new Semaphore(8);
            for (int first = 0; first < HOLDS; first += 100) {
                open.acquire();
                List<Append> holds = new ArrayList<>();
                for (int n = first; n < first + 100; n++)
                    holds.add(Append.of(Event.of("Held", "seat:" + n)).followedBy(FollowUp
                            .after(Duration.ofMillis(Math.max(1, due - System.currentTimeMillis())), Event.of("Released", "seat:" + n, "show"))
                            .unless(Query.tagged("seat:" + n))));
                client.async().append(new Group(Condition.NONE, holds)).whenComplete((_, _) -> open.release());
            }
            System.out.println("placed with " + (due - System.currentTimeMillis()) + " ms to spare");
            buy(client, "warm-up", () -> System.currentTimeMillis() > due - 6000);
            buy(client, "calm", () -> System.currentTimeMillis() > due);
            var over = CompletableFuture.runAsync(() -> {
                while (client.count(Query.tagged("show")) < HOLDS) LockSupport.parkNanos(200_000_000);
            });
            buy(client, "burst", () -> over.isDone() || System.currentTimeMillis() > due + 25_000);
            System.out.println(client.count(Query.tagged("show")) + " released in " + (System.currentTimeMillis() - due) + " ms");
        }
    }

    static void buy(KestrelClient client, String phase, Callable<Boolean> over) throws Exception {
        var waits = new ConcurrentLinkedQueue<Long>();
        for (long next = System.nanoTime(); !over.call(); next += 1_000_000) {
            LockSupport.parkNanos(next - System.nanoTime());
            long intended = next;
            client.async().append(Append.of(Event.of("Sold", "order:" + next))).thenAccept(answer ->
                    waits.add(answer instanceof AppendResult.Committed ? System.nanoTime() - intended : Long.MAX_VALUE));
        }
        long[] sorted = waits.stream().mapToLong(wait -> wait).sorted().toArray();
        if (sorted.length > 0)
            System.out.printf("%s: p50 %.1f, p99 %.1f, max %.1f ms%n", phase, sorted[sorted.length / 2] / 1e6, sorted[sorted.length * 99 / 100] / 1e6, sorted[sorted.length - 1] / 1e6);
    }
}
