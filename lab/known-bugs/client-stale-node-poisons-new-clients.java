import io.kestrel.client.*;
import io.kestrel.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

public class Main {
    public static void main(String[] words) throws Exception {
        List<String> addresses = List.of(words[1].split(","));
        int unusable = 0, failed = 0, ended = 0;
        for (int i = 0; i < 20; i++) {
            try (KestrelClient client = KestrelClient.builder(addresses).timeout(Duration.ofSeconds(3)).build()) {
                Thread.sleep(300);
                boolean worked = false;
                for (int attempt = 0; attempt < 3 && !worked; attempt++) worked = sells(client);
                if (!worked && !client.history().orElseThrow().toString().equals(words[2])) unusable++;
            }
            try (KestrelClient client = KestrelClient.builder(addresses).history(UUID.fromString(words[2])).build()) {
                CompletableFuture<Void> subscription = client.subscribe(Query.ALL, Position.START).forEach(delivery -> {});
                if (!sells(client)) failed++;
                Thread.sleep(200);
                if (subscription.isDone()) ended++;
            }
        }
        System.out.println("@of 20 new clients, unusable for good=" + unusable);
        System.out.println("@of 20 clients pinned to the new history, with an append that failed=" + failed);
        System.out.println("@of 20 clients pinned to the new history, with a subscription that ended=" + ended);
    }

    static boolean sells(KestrelClient client) {
        return client.append(Append.of(Event.of("SeatSold"))) instanceof AppendResult.Committed;
    }
}
