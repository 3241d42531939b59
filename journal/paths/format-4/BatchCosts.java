import com.github.luben.zstd.Zstd;
import io.kestrel.lab.bench.load.PastOrders;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.batch.*;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.model.Keys;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Processor time and bytes of each step of a batch. Arguments: format, rounds, then appends a batch. Needs lab/harness's class path. */
public class BatchCosts {
    record Flat(byte[] bytes, int events) {}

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
                appends.add(new Flat(out.toByteArray(), events.size()));
            }
        int format = Integer.parseInt(args[0]), n = appends.size();
        for (String size : List.of(args).subList(2, args.length)) {
            int each = Integer.parseInt(size);
            double[] best = {1e9, 1e9, 1e9, 1e9, 1e9};
            List<Batch> batches = null;
            for (int round = 0; round < Integer.parseInt(args[1]); round++) {
                batches = new ArrayList<>();
                var writer = new BatchWriter();
                ChainHead head = ChainHead.EMPTY;
                long[] t = new long[7];
                t[0] = cpu();
                for (int i = 0; i < n; i++) {
                    Flat a = appends.get(i);
                    writer.add(a.bytes, 0, 36, 36, a.bytes.length - 36, a.events);
                    if ((i + 1) % each != 0 && i < n - 1) continue;
                    batches.add(writer.seal(head, 1, 1_800_000_000_000L + i, format));
                    head = batches.getLast().head();
                }
                t[1] = cpu();
                for (Batch b : batches) b.bytes();
                t[2] = cpu();
                for (Batch b : batches) Batch.parse(b.bytes());
                t[3] = cpu();
                for (Batch b : batches) {
                    Batch read = Batch.parseChecksummed(b.bytes());
                    for (StoredBlock block : read.storedBlocks()) read.blockAt(block.firstPosition());
                }
                t[4] = cpu();
                var units = batches.stream().map(b -> Arrays.copyOfRange(b.bytes(), 64, 64 + StoredUnit.length(b.bytes(), 64))).toList();
                t[5] = cpu();
                for (int i = 0; i < units.size(); i++) Objects.requireNonNull(StoredUnit.read(units.get(i), batches.get(i).firstPosition()));
                t[6] = cpu();
                for (int i = 0; i < 4; i++) best[i] = Math.min(best[i], (t[i + 1] - t[i]) / 1e3 / n);
                best[4] = Math.min(best[4], (t[6] - t[5]) / 1e3 / units.size());
            }
            var file = new ByteArrayOutputStream();
            var last = new Fingerprint(0, 0, ChainHead.EMPTY, new ChainHash(1, 1));
            long plain = 0, later = 0;
            for (Batch b : batches) {
                var record = LogRecord.following(last, new LogEntry(last.index() + 1, 1, LogEntry.Kind.BATCH, b.bytes()), last.index());
                file.write(record.header().encode(file.size()));
                file.write(b.bytes());
                last = record.header().fingerprint();
                plain += b.plainBytes();
            }
            byte[] all = file.toByteArray();
            for (int at = 0; at < all.length; at += 16384) later += 12 + Zstd.compress(Arrays.copyOfRange(all, at, Math.min(all.length, at + 16384)), 1).length;
            double events = last.chain().position();
            System.out.printf("%4d: us/append seal %.2f pack %.2f parse %.2f unpack %.2f | us/block %.1f | B/event plain %.0f stored %.1f later %.1f | events/append %.2f%n",
                    each, best[0], best[1], best[2], best[3], best[4], plain / events, all.length / events, later / events, events / n);
        }
    }
}
