package io.kestrel.index.rocks;
import java.util.*; import org.rocksdb.LiveFileMetaData;
/** Plays flushes of two files, and merges at the node's pace, on sizes alone. Sizes are in 64 KiB. */
public class Plans {
    static long names; static final long FILE = 2048;
    public static void main(String[] a) throws Exception {
        play("model, 10 minutes", 110, true, 35); play("model, an hour", 650, true, 35); play("real, from empty", 12000, false, FILE * 8);
        play("real, long", 40000, false, FILE);
    }
    static void play(String what, int flushes, boolean model, long file) throws Exception {
        List<LiveFileMetaData> live = new ArrayList<>(); List<MergePlan> running = new ArrayList<>(); Map<MergePlan, Long> left = new IdentityHashMap<>();
        int level = 23; if (model) { for (int i = 6; i >= 0; i--) live.addFirst(table(level--, (long) (10000 * Math.pow(1.3, i)))); for (long s : new long[] {900, 900, 200, 20}) live.addFirst(table(level--, s)); }
        var r = new SplittableRandom(1); long flushed = 0, written = 0, seen = 0, fast = 0, top = 0;
        for (int t = 0; t < flushes; t++) {
            long size = r.nextInt(500, 600); flushed += size;
            int to = Math.max(0, (live.isEmpty() ? 24 : live.getFirst().level()) - 1);
            live.addFirst(table(to, size / 2, 1, 2)); live.addFirst(table(to, size / 2, 3, 4));
            while (running.size() < 3) { var n = MergePlan.next(live, running, Math.min(file, FILE)); if (n.isEmpty()) break; if (flushes == 12000 && t > 9000 && t < 9500 && Boolean.getBoolean("v")) System.out.println(t + " run" + running.size() + " to " + n.get().outputLevel() + " <- " + sh(n.get().inputs()) + "   OF " + sh(live)); running.add(n.get()); left.put(n.get(), bytes(n.get())); }
            long l0 = live.stream().filter(x -> x.level() == 0).count(); top = Math.max(top, l0);
            long speed = (700L << Math.clamp(Math.ceilDiv(l0 - 40, 7), 0, 5)) / Math.max(1, running.size());
            if (speed * running.size() > 2900) fast++;
            for (MergePlan p : List.copyOf(running)) { written += Math.min(speed, left.get(p));
                if (left.merge(p, -speed, Long::sum) > 0) continue;
                running.remove(p); left.remove(p); int at = p.inputs().stream().mapToInt(live::indexOf).min().getAsInt(); live.subList(at, at + p.inputs().size()).clear(); live.add(at, table(p.outputLevel(), bytes(p))); }
            seen += l0 / 2 + live.stream().mapToInt(LiveFileMetaData::level).filter(x -> x > 0).distinct().count();
        }
        System.out.printf("%s: written %.2f times, mean depth %.1f, most in level 0 %d, over 4x %.0f%%%n", what, 1.0 * written / flushed, 1.0 * seen / flushes, top, 100.0 * fast / flushes);
    }
    static String sh(List<LiveFileMetaData> l) { var s = new StringBuilder(); long n = l.stream().filter(x -> x.level() == 0).count(); s.append(n + "f=" + l.stream().filter(x -> x.level() == 0).mapToLong(x -> x.size()).sum() / 550); for (var x : l) if (x.level() > 0) s.append(" " + x.level() + ":" + x.size() / 550); return s.toString(); }
    static long bytes(MergePlan p) { return p.inputs().stream().mapToLong(LiveFileMetaData::size).sum(); }
    static LiveFileMetaData table(int level, long size) throws Exception { return table(level, size, 1, 4); }
 static LiveFileMetaData table(int level, long size, int a, int b) throws Exception { var make = LiveFileMetaData.class.getDeclaredConstructors()[0]; make.setAccessible(true); byte[] none = {};
        return (LiveFileMetaData) make.newInstance(none, level, "t" + names++, "", size, 0L, 0L, new byte[] {(byte) a}, new byte[] {(byte) b}, 0L, false, 0L, 0L, none); }
}
