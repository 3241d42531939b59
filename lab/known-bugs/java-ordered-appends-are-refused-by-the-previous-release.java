import io.kestrel.client.*;
import io.kestrel.model.*;
import java.util.*;
import java.util.concurrent.*;

public class Main {
    public static void main(String[] words) {
        try (KestrelClient client = KestrelClient.connect(words[1])) {
            for (int i = 0; i < 200; i++) client.append(Append.of(Event.of("Opened")));
            AsyncClient async = words[2].equals("True") ? client.async().inAnyOrder() : client.async();
            List<CompletableFuture<AppendResult>> calls = new ArrayList<>();
            long began = System.nanoTime();
            for (int i = 0; i < 10_000; i++) calls.add(async.append(Append.of(Event.of("SeatSold", "show:1", "seat:" + i))));
            Map<String, Integer> answers = new TreeMap<>();
            calls.forEach(call -> answers.merge(call.join().getClass().getSimpleName(), 1, Integer::sum));
            System.out.println("@answers=" + answers + "\n@millis=" + (System.nanoTime() - began) / 1_000_000);
        }
    }
}
