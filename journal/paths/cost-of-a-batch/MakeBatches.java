package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.batch.*;
import io.kestrel.model.*;
import io.kestrel.tickets.*;
import java.io.*;
import java.util.*;

/** Writes batches of 240 appends with the on-sale's shows, seats, fans and data. Arguments: file, appends. */
public class MakeBatches {
    public static void main(String[] args) throws Exception {
        var random = new SplittableRandom();
        var plan = OnSalePlan.scaled(1, random.nextInt(1 << 30));
        var catalogue = new Catalogue(plan, "");
        var payloads = new Payloads(plan.seed(), 300);
        Queue<List<Event>> later = new ArrayDeque<>();
        ChainHead head = ChainHead.EMPTY;
        try (var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(args[0])))) {
            for (int n = 0; n < Integer.parseInt(args[1]); n += 240) {
                List<EncodedAppend> some = new ArrayList<>();
                while (some.size() < 240) {
                    Show show = catalogue.wantedShow(random);
                    String fan = catalogue.fan(random);
                    Data data = payloads.numbered(random.nextLong(), random);
                    List<Event> events;
                    if (later.size() > 55_000) events = later.remove();
                    else if (random.nextInt(11) < 2) events = List.of(TicketEvents.activity(fan, show.id(), data));
                    else {
                        int[] seats = random.ints(0, show.offered()).distinct().limit(Mix.seatsInOrder(random)).toArray();
                        String promo = random.nextInt(4) == 0 ? "code" + (int) Math.pow(1000, random.nextDouble()) : null;
                        var order = new Order(fan, show.id(), Show.seatIds(seats, 0), promo, data, null);
                        events = TicketEvents.held(order);
                        later.add(random.nextInt(5) > 0 ? TicketEvents.released(order) : TicketEvents.paid(order));
                    }
                    some.add(EncodedAppend.of(Keys.next(), events));
                }
                Batch batch = Batch.seal(head, 1, System.currentTimeMillis(), some);
                head = batch.head();
                out.writeInt(batch.bytes().length);
                out.write(batch.bytes());
            }
        }
    }
}
