package io.kestrel.index.bench;
import io.kestrel.index.*; import io.kestrel.index.api.*;
import io.kestrel.log.batch.Batch; import io.kestrel.log.batch.ChainHead; import io.kestrel.log.batch.EncodedAppend; import io.kestrel.log.io.Disk; import io.kestrel.model.Data; import io.kestrel.model.Event; 
import java.nio.file.*; import java.util.*; import java.util.concurrent.*; import java.util.concurrent.locks.*;
/** One voter's index on a copy of the aged model, told of a backlog every 13 s: FOLDER SECONDS RATE MEMORY_MIB. */
public final class Rush {
    static String fan(long number, long count) { long room = (1L << 48) / count;
        return "fan:" + HexFormat.of().toHexDigits(number * room + new SplittableRandom(number).nextLong(room), 12); }
    record Made(Batch batch, List<byte[]> keys, List<byte[]> seats, List<byte[]> fans, List<byte[]> later, long after) {}
    public static void main(String[] a) throws Exception {
        var options = IndexOptions.DEFAULT.withMemoryBytes(Long.parseLong(a[3]) << 20).withCacheBytes(204L << 20).withKeyFilterBytes(614L << 20)
            .withMostFileBytes(Long.getLong("file", 2236962)).withTags(TagOptions.DEFAULT.withMostBytes(Long.getLong("tags", 110) << 20));
        int seconds = Integer.parseInt(a[1]), rate = Integer.parseInt(a[2]);
        var index = EventIndex.open(Path.of(a[0]), options, () -> Long.MAX_VALUE);
        var made = new ArrayBlockingQueue<Made>(200); var asked = new ArrayBlockingQueue<Made>(2000);
        Thread.ofPlatform().name("maker").daemon().start(() -> { try {
            var r = new SplittableRandom(1); var head = index.head(); var later = new ArrayDeque<List<Event>>();
            while (true) {
                var m = new Made(null, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), head.position());
                List<EncodedAppend> some = new ArrayList<>();
                while (some.size() < 120) {
                    String key = new UUID((r.nextLong() & ~0xF000L) | 0x4000, r.nextLong() >>> 2 | Long.MIN_VALUE).toString(); m.keys.add(key.getBytes());
                    if (later.size() > 55_000) { var e = later.remove(); some.add(EncodedAppend.of(key, e)); for (var x : e) for (String t : x.tags()) if (t.startsWith("seat")) m.later.add(t.getBytes()); continue; }
                    int size = r.nextInt(100) < 60 ? 1 : r.nextInt(40) < 25 ? 2 : r.nextInt(3, 7);
                    String fan = fan(r.nextInt(4_000_000), 2_500_000); int show = r.nextInt(4800), seat = r.nextInt(660);
                    List<String> shared = r.nextBoolean() ? List.of(fan, "show:" + show) : List.of(fan, "show:" + show, "promo:" + (int) Math.pow(1000, r.nextDouble()));
                    m.fans.add(fan.getBytes());
                    for (String type : List.of("SeatHeld", r.nextInt(5) > 0 ? "SeatReleased" : "SeatPaid")) {
                        List<Event> events = new ArrayList<>();
                        for (int n = 0; n < size; n++) { var tags = new ArrayList<>(shared); tags.add("seat:s" + show + "/" + (seat + n)); events.add(Event.of(type, tags, Data.EMPTY));
                            if (type.equals("SeatHeld")) m.seats.add(tags.getLast().getBytes()); }
                        if (type.equals("SeatHeld")) some.add(EncodedAppend.of(key, events)); else later.add(events);
                    }
                }
                Batch b = Batch.seal(head, 9, System.currentTimeMillis(), some); head = b.head();
                made.put(new Made(Batch.parse(b.bytes()), m.keys, m.seats, m.fans, m.later, m.after));
            } } catch (InterruptedException e) {} });
        Thread.ofPlatform().name("asker").daemon().start(() -> { try { var s = new TagSummary();
            while (true) { Made m = asked.take(); var v = index.view();
                for (byte[] k : m.keys) v.lookUp(k, 0, k.length);
                for (byte[] k : m.seats) v.summarizeLatest(0, k, 0, k.length, s);
                for (byte[] k : m.fans) v.countByType(k, 0, k.length, s);
                for (byte[] k : m.later) v.summarizeAfter(Math.max(1, m.after - 250_000), k, 0, k.length, s);
            } } catch (InterruptedException e) {} });
        Thread.sleep(4000);
        long zero = System.nanoTime();
        java.util.function.BooleanSupplier crowd = () -> { long ms = (System.nanoTime() - zero) / 1_000_000; return ms > 30_000 && ms % 13_000 < 2500; };
        io.kestrel.log.io.Trace.G.put("crowd", () -> crowd.getAsBoolean() ? 1 : 0);
        io.kestrel.log.io.Trace.G.put("unflushed", () -> index.head().position() - index.flushedThrough());
        Thread.ofPlatform().daemon().start(() -> { var r = new SplittableRandom(2); for (long n = 0; ; LockSupport.parkNanos(2_000_000))
            for (; n < (System.nanoTime() - zero) / 1_000_000; n++) io.kestrel.log.io.BusyCores.noteWait((long) ((crowd.getAsBoolean() ? 45e6 : 18e6) * (0.5 + r.nextExponential() / 2))); });
        var pending = new ArrayDeque<Made>();
        long start = System.nanoTime(); Map<String, Long> before = cpu(), first = before; int per = 30 * rate / 120;
        for (long i = 1; i <= (long) seconds * rate / 120; i++) {
            LockSupport.parkNanos(start + 1_000_000_000L * i * 120 / rate - System.nanoTime());
            Made m = made.take(); pending.add(m); if (i % 8 == 0) asked.offer(m);
            if (pending.size() > 30) index.add(pending.remove().batch);
            if (i % per == 0) { var now = cpu(); System.out.printf("%3.0f s %s unflushed %d runs %d reads %d%n", (System.nanoTime() - start) / 1e9, show(now, before, per * 120L), index.head().position() - index.flushedThrough(), index.summaries().runs(), index.summaries().reads()); System.out.println("   tables " + Files.list(Path.of(a[0])).filter(f -> f.toString().endsWith(".sst")).count() + " written MB " + Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]) / 1000000); before = now; }
        }
        System.out.println("all: " + show(cpu(), first, (long) seconds * rate));
        System.exit(0);
    }
    static String show(Map<String, Long> now, Map<String, Long> before, long n) { var s = new StringBuilder();
        now.forEach((k, v) -> { double d = (v - before.getOrDefault(k, 0L)) / 1e3 / n; if (d > 0.05 && !k.equals("maker")) s.append("%s %.2f; ".formatted(k, d)); }); return s.toString(); }
    static Map<String, Long> cpu() throws Exception { Map<String, Long> nanos = new TreeMap<>();
        try (var tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) { for (Path t : tasks) try {
            String times = Files.readString(t.resolve("schedstat")); String name = Files.readString(t.resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
            if (!name.equals("index-merge")) nanos.merge(name, Long.parseLong(times.substring(0, times.indexOf(' '))), Long::sum); } catch (java.io.IOException e) {} }
        nanos.put("merges+rest", ProcessHandle.current().info().totalCpuDuration().get().toNanos() - nanos.values().stream().reduce(0L, Long::sum)); return nanos; }
}
