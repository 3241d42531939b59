import io.kestrel.client.*;
import io.kestrel.client.decision.*;
import io.kestrel.model.*;
import java.time.Duration;
import java.util.*;

/** Seller ADDRESSES: sells through the Java client, and prints each outcome. See applications.py. */
public class Seller {
    public static void main(String[] words) {
        KestrelClient client = KestrelClient.connect(words[0].split(","));
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        for (int i = 0; i < 8; i++) new Thread(() -> sell(client)).start();
        Subscription all = client.subscribe(Query.tagged("c.all"), Position.START);
        while (true)
            for (StoredEvent stored : all.next().events())
                say("{'k':'sub','position':%d,'data':'%s'}", stored.position().value(), stored.event().data().asText());
    }

    static void sell(KestrelClient client) {
        Random random = new Random();
        while (true) {
            KestrelClient hasty = client.withTimeout(Duration.ofMillis(List.of(20, 300, 3000).get(random.nextInt(3))));
            long order = System.currentTimeMillis() * 60 / 1000 + random.nextInt(30);
            String data = random.nextInt(10) < 7 ? "order-" + order : UUID.randomUUID().toString();
            Object answer = data.startsWith("order")
                    ? answerOf(hasty.decide(decision(order)))
                    : hasty.append(Append.of(Event.of("Noted", "c.all").withData(data)));
            Long first = answer instanceof AppendResult.Committed committed ? committed.first().value() : null;
            say("{'k':'call','data':'%s','o':'%s','first':%d}", data, nameOf(answer), first);
            try {
                Read read = Read.of(Selection.latest(Query.tagged("c.all"))).with(Consistency.ANY);
                if (first != null) say("{'k':'read','floor':%d,'head':%d}", first, hasty.read(read).head().value());
                Thread.sleep(100);
            } catch (UnavailableException | InterruptedException noAnswer) {
                continue;
            }
        }
    }

    static Decision<String> decision(long order) {
        String key = "order-" + order, seat = "c.seat:" + order / 6, fan = "c.fan:" + order / 60 + "-" + order % 2;
        Fact<Long> booked = count("Booked", seat), released = count("Released", seat), bought = count("Booked", fan);
        return Decision.given(booked, released, bought)
                .<String>then(facts -> {
                    boolean taken = facts.get(booked) > facts.get(released);
                    if (order % 5 == 0 && taken) return Verdict.append(Event.of("Released", "c.all", seat).withData(key));
                    if (order % 5 != 0 && !taken && facts.get(bought) < 4)
                        return Verdict.append(Event.of("Booked", "c.all", seat, fan).withData(key));
                    return Verdict.no("no");
                })
                .withKey(key);
    }

    static Fact<Long> count(String type, String tag) {
        return Fact.count(Query.typeAndTags(type, tag));
    }

    static Object answerOf(Outcome<String> outcome) {
        if (outcome instanceof Outcome.Accepted<String> accepted) return accepted.committed();
        return outcome instanceof Outcome.Failed<String> failed ? failed.answer() : outcome;
    }

    static String nameOf(Object answer) {
        String name = answer.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        return Map.of("committed", "ok", "declined", "no").getOrDefault(name, name);
    }

    static void say(String format, Object... values) {
        System.out.println(format.replace('\'', '"').formatted(values));
    }
}
