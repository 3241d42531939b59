package io.kestrel.log.io;
import java.nio.file.*;
import java.util.*;
/** Writes the milliseconds that the index's threads have run, ten times a second. */
public final class Trace {
    public static final Map<String, java.util.function.Supplier<Object>> G = new java.util.concurrent.ConcurrentSkipListMap<>();
    static { Thread.ofPlatform().daemon().name("trace").start(Trace::run); }
    static void run() {
        try (var out = new java.io.PrintStream("trace-" + ProcessHandle.current().pid())) {
            Map<Path,String> names = new HashMap<>(); Map<Path,Long> last = new HashMap<>();
            while (true) {
                Thread.sleep(100 - System.currentTimeMillis() % 100);
                Map<String,Long> sum = new TreeMap<>(Map.of("flush",0L,"merge",0L,"upkee",0L));
                try (var l = Files.list(Path.of("/proc/self/task"))) { for (Path p : l.toList()) try {
                    String n = names.get(p);
                    if (n == null) names.put(p, n = Files.readString(p.resolve("comm")).trim());
                    if (!n.startsWith("index-") || n.length() < 11 || !sum.containsKey(n.substring(6, 11))) continue;
                    long t = Long.parseLong(Files.readString(p.resolve("schedstat")).split(" ")[0]);
                    Long b = last.put(p, t);
                    sum.merge(n.substring(6, 11), (t - (b == null ? 0 : b)) / 10000, Long::sum);
                } catch (java.io.IOException e) {} }
                StringBuilder s = new StringBuilder("t=" + System.currentTimeMillis());
                sum.forEach((k, v) -> s.append(" " + k + "=" + v / 100.0));
                G.forEach((k, v) -> { try { s.append(" " + k + "=" + v.get()); } catch (RuntimeException e) {} });
                out.println(s);
            }
        } catch (Exception e) { e.printStackTrace(); }
    }
}
