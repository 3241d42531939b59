import io.kestrel.lab.bench.load.PastOrders;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.batch.*;
import io.kestrel.model.Keys;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.*;

/** What writers' names add to a batch. Arguments: appends a batch. Needs lab/harness's class path. */
public class WriterCosts {
    record Flat(byte[] bytes, int events, double draw) {}

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    public static void main(String[] args) throws Exception {
        var orders = new PastOrders(OnSalePlan.scaled(1, 1), 300);
        var random = new SplittableRandom(1);
        List<Flat> appends = new ArrayList<>();
        while (appends.size() < 24_000)
            for (var events : orders.next(appends.size(), random)) {
                var out = new ByteArrayOutputStream();
                out.write(Keys.next().getBytes());
                out.write(EventMessage.encode(events));
                appends.add(new Flat(out.toByteArray(), events.size(), Math.pow(random.nextDouble(), 3)));
            }
        List<String> eight = List.of("box-office", "payments", "mailer", "ticket-issuer", "refunds", "resale", "gates", "support@tickets");
        // The last two put the name into the private section instead, in the place of a follow-up.
        List<List<String>> cases = List.of(List.of(""), eight.subList(0, 1), eight, eight.subList(0, 1), eight);
        int n = appends.size();
        for (String size : args) {
            int each = Integer.parseInt(size), rounds = each < 8 ? 5 : 25;
            double[][][] micros = new double[cases.size()][3][rounds];
            double[] stored = new double[cases.size()];
            for (int round = 0; round < rounds; round++)
                for (int c = 0; c < cases.size(); c++) {
                    List<Batch> batches = new ArrayList<>();
                    var writer = new BatchWriter();
                    ChainHead head = ChainHead.EMPTY;
                    long t0 = cpu();
                    for (int i = 0; i < n; i++) {
                        Flat a = appends.get(i);
                        String name = cases.get(c).get((int) (a.draw * cases.get(c).size()));
                        if (c < 3) writer.setWriter(name);
                        writer.add(a.bytes, 0, 36, 36, a.bytes.length - 36, a.events);
                        if (c >= 3) writer.addPart(AppendPart.FOLLOW_UP, name.getBytes(), 0, name.length());
                        if ((i + 1) % each != 0 && i < n - 1) continue;
                        batches.add(writer.seal(head, 1, 1_800_000_000_000L + i, 4));
                        head = batches.getLast().head();
                    }
                    long t1 = cpu(), bytes = 0;
                    for (Batch b : batches) bytes += b.bytes().length;
                    long t2 = cpu();
                    for (Batch b : batches) Batch.parse(b.bytes());
                    long[] t = {t0, t1, t2, cpu()};
                    for (int step = 0; step < 3; step++) micros[c][step][round] = (t[step + 1] - t[step]) / 1e3 / n;
                    stored[c] = (double) bytes / head.position();
                }
            for (int c = 0; c < cases.size(); c++) {
                System.out.printf("%4d a batch, case %d: %.1f B/event; best/median us an append to seal, pack, parse:", each, c, stored[c]);
                for (double[] step : micros[c]) {
                    Arrays.sort(step);
                    System.out.printf(" %.2f/%.2f", step[0], step[rounds / 2]);
                }
                System.out.println();
            }
        }
    }
}
