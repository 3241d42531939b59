import io.kestrel.client.*;
import io.kestrel.model.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

public class Main {
    static final long SECOND = 1_000_000_000L;
    static long seat;

    public static void main(String[] words) throws Exception {
        AsyncClient client = KestrelClient.connect(words[1].split(",")).async().withTimeout(Duration.ofSeconds(30));
        peak(client, 15);
        long rate = peak(client, 5) * 7 / 10;
        Map<String, Long> open = new ConcurrentSkipListMap<>();
        AtomicLongArray commits = new AtomicLongArray(70);
        CountDownLatch answered = new CountDownLatch((int) (30 * rate));
        long began = System.nanoTime();
        for (long call = 0; call < 30 * rate; call++) {
            LockSupport.parkNanos(began + call * SECOND / rate - System.nanoTime());
            if (call == 5 * rate) Files.createFile(Path.of(words[0], "loaded"));
            sell(client).thenAccept(answer -> {
                if (answer instanceof AppendResult.Committed) commits.incrementAndGet((int) Math.min(69, (System.nanoTime() - began) / SECOND));
                else open.merge(answer.toString(), 1L, Long::sum);
                answered.countDown();
            });
        }
        answered.await();
        System.out.println("@rate=" + rate + "\n@commits each second=" + commits + "\n@other answers=" + open);
        System.out.println("@with no final answer=" + open.values().stream().mapToLong(count -> count).sum());
        System.exit(0);
    }

    static long peak(AsyncClient client, int seconds) throws InterruptedException {
        Semaphore places = new Semaphore(2000);
        long before = seat;
        for (long end = System.nanoTime() + seconds * SECOND; System.nanoTime() < end; ) {
            places.acquire();
            sell(client).thenRun(places::release);
        }
        places.acquire(2000);
        return (seat - before) / seconds;
    }

    static CompletableFuture<AppendResult> sell(AsyncClient client) {
        return client.inAnyOrder().append(Append.of(Event.of("SeatSold", "seat:" + seat++)));
    }
}
