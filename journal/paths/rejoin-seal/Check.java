import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.IntStream;

/**
 * Usage: Check exhaust|walk|script [file=F voters=ABC,ABCD reads=1 seals=1 floors=1 resumes=0 hides=0 mixes=0 proofs=0 unaware=0 freezes=0 laggardSeals=0 later=0 limits=0 earlier=0 spares=0 movers=0 m=1 terms=3 perTerm=2 log=3 flaw=NONE expect=holds|loss
 *     walks=100000 threads=8 bits=28]. Exits 0 if the outcome is the expected one.
 * In traces, ? marks an unconfirmed node, $ a sealed one, ^ one that has heard of its barrier, ! a rolled-back or wiped one
 * and # a marked one. >3@2 is a floor at entry 3 of term 2, and c a change of membership.
 */
public final class Check {
    static final Map<String, String> options = new HashMap<>();
    static final AtomicReference<Path> found = new AtomicReference<>();
    static int threads;

    record Path(Path parent, Model.Step step, Model.State state) {
        Path then(Model model, Model.Step next) { return new Path(this, next, model.apply(state, next)); }
    }

    static int option(String name, int fallback) { return Integer.parseInt(options.getOrDefault(name, "" + fallback)); }

    public static void main(String[] args) {
        for (int i = 1; i < args.length; i++) options.put(args[i].split("=")[0], args[i].split("=")[1]);
        threads = option("threads", 8);
        Model model = new Model();
        model.groups = Arrays.stream(options.getOrDefault("voters", "ABC").split(","))
            .mapToInt(group -> group.chars().map(node -> 1 << node - 'A').sum()).toArray();
        model.founders = options.containsKey("founders") ? options.get("founders").chars().map(node -> 1 << node - 'A').sum() : model.groups[0];
        model.voters = Integer.bitCount(Arrays.stream(model.groups).reduce(0, (a, b) -> a | b));
        model.reads = option("reads", 1) == 1;
        model.seals = option("seals", 1) == 1;
        model.floors = option("floors", 1) == 1;
        model.resumes = option("resumes", 0) == 1;
        model.hides = option("hides", 0) == 1;
        model.mixes = option("mixes", 0) == 1;
        model.proofs = option("proofs", 0) == 1;
        model.unaware = option("unaware", 0) == 1;
        model.laggardSeals = option("laggardSeals", 0) == 1;
        model.later = option("later", 0) == 1;
        model.limits = option("limits", 0) == 1;
        model.earlier = option("earlier", 0);
        model.spares = option("spares", 0) == 1;
        model.freezes = option("freezes", 0) == 1;
        model.movers = option("movers", 0);
        model.m = option("m", 1);
        model.maxTerm = option("terms", 3);
        model.maxPerTerm = option("perTerm", 2);
        model.maxLog = option("log", 3);
        model.flaw = Model.Flaw.valueOf(options.getOrDefault("flaw", "NONE"));
        model.lossOnly = options.getOrDefault("expect", "holds").equals("loss");
        long start = System.nanoTime();
        String result = switch (args[0]) {
            case "exhaust" -> exhaust(model);
            case "walk" -> walks(model);
            case "script" -> script(model);
            default -> throw new IllegalArgumentException(args[0]);
        };
        Path bad = found.get();
        System.out.printf("%s: %s; %s; %d s%n", String.join(" ", args), bad == null ? "holds" : bad.state.violation,
            result, (System.nanoTime() - start) / 1_000_000_000);
        if (bad != null) print(model, shrink(model, bad));
        System.exit((bad != null) == model.lossOnly ? 0 : 1);
    }

    static void parallel(java.util.function.IntConsumer job) {
        List<CompletableFuture<Void>> jobs = IntStream.range(0, threads)
            .mapToObj(i -> CompletableFuture.runAsync(() -> job.accept(i), r -> new Thread(r).start())).toList();
        jobs.forEach(CompletableFuture::join);
    }

    /** Parallel depth-first search over a shared table of fingerprints. */
    static String exhaust(Model model) {
        AtomicLongArray seen = new AtomicLongArray(1 << option("bits", 28));
        Queue<Path> shared = new ConcurrentLinkedQueue<>(List.of(new Path(null, null, model.initial())));
        AtomicInteger open = new AtomicInteger(1); // subtrees queued or being searched
        LongAdder states = new LongAdder();
        parallel(id -> {
            Deque<Path> stack = new ArrayDeque<>();
            while (open.get() > 0 && found.get() == null) {
                Path root = shared.poll();
                if (root == null) { Thread.yield(); continue; }
                for (stack.push(root); !stack.isEmpty() && found.get() == null; ) {
                    Path p = stack.pop();
                    model.steps(p.state, step -> {
                        Path next = p.then(model, step);
                        if (next.state.violation != null) found.compareAndSet(null, next);
                        else if (add(seen, model.fingerprint(next.state))) { states.increment(); stack.push(next); }
                    });
                    if (stack.size() > 1 && shared.isEmpty()) { open.incrementAndGet(); shared.add(stack.removeLast()); }
                }
                open.decrementAndGet();
            }
        });
        return String.format("%,d states", states.sum());
    }

    static boolean add(AtomicLongArray table, long key) {
        for (int probe = 0; probe < 10_000; probe++) {
            int i = (int) ((key >>> 20) + probe) & table.length() - 1;
            long old = table.get(i);
            if (old == 0 && (old = table.compareAndExchange(i, 0, key)) == 0) return true;
            if (old == key) return false;
        }
        System.err.println("state table full: raise bits");
        System.exit(2);
        return false;
    }

    static String walks(Model model) {
        AtomicLong next = new AtomicLong();
        LongAdder done = new LongAdder(), steps = new LongAdder();
        int walks = option("walks", 100_000);
        parallel(id -> {
            for (long seed; found.get() == null && (seed = next.getAndIncrement()) < walks; done.increment()) {
                Path end = walk(model, new SplittableRandom(seed));
                for (Path p = end; p.parent != null; p = p.parent) steps.increment();
                if (end.state.violation != null) found.compareAndSet(null, end);
            }
        });
        return String.format("%,d walks, %,d steps", done.sum(), steps.sum());
    }

    /** One random run, with its own step weights. Nodes drift between two sides that rarely hear each other. */
    static Path walk(Model model, SplittableRandom random) {
        double[] base = {0.5, 6, 6, 1.5, 6, 8, 0.15, 0.5, 0.1, 0.15, 4, 4, 2, 0.4, 0.3, 0.6, 3, 3, 2, 2, 0.4, 0.4, 0.6}, kind = new double[base.length];
        // Walks without these steps draw no weights for them, and so stay as they were recorded.
        int kinds = model.proofs || model.freezes ? kind.length : (model.resumes ? Model.Kind.RELAPSE : Model.Kind.RESUME).ordinal();
        for (int k = 0; k < kinds; k++) kind[k] = base[k] * Math.pow(3, random.nextDouble(-1, 1));
        double across = Math.pow(0.002, random.nextDouble(0.3, 1)), drift = random.nextDouble(0.02, 0.3);
        int sides = random.nextInt();
        // Two wipes stop a cluster for good, so most walks go without.
        if (random.nextInt(3) > 0 && !model.spares) kind[Model.Kind.WIPE.ordinal()] = 0;
        Path p = new Path(null, null, model.initial());
        if (model.later) {
            p = withBadDisks(model, throughChanges(model, random), random);
            if (random.nextBoolean()) sides = model.groups[random.nextInt(model.groups.length)];
            drift /= 10;
        }
        List<Model.Step> steps = new ArrayList<>();
        for (int i = 0; i < 160 && p.state.violation == null; i++) {
            Model.State s = p.state;
            int top = Arrays.stream(s.campaigns).mapToInt(Model.Campaign::term).max().orElse(0);
            steps.clear();
            model.steps(s, step -> {
                if (step.kind() != Model.Kind.STAND || step.arg() <= Math.max(top + 2, s.nodes[step.node()].term + 1)) steps.add(step);
            });
            int[] count = new int[kind.length];
            for (Model.Step step : steps) count[step.kind().ordinal()]++;
            double[] sum = new double[steps.size()];
            double total = 0;
            for (int j = 0; j < sum.length; j++) {
                Model.Step step = steps.get(j);
                int n = step.node();
                double weight = kind[step.kind().ordinal()] / count[step.kind().ordinal()];
                for (Model.Campaign c : s.campaigns) // seldom disturb a side that has a campaign running
                    if (c.live() && (step.kind() == Model.Kind.STAND || step.kind() == Model.Kind.INHERIT ? sameSide(sides, c.owner, n) : step.campaign() < 0 && c.owner == n))
                        weight *= 0.3;
                if (step.campaign() >= 0) {
                    Model.Campaign c = s.campaigns[step.campaign()];
                    if (!sameSide(sides, c.owner, n)) weight *= across;
                    if (step.kind() == Model.Kind.APPEND && step.arg() == Logs.len(c.log) && s.nodes[n].log != c.log)
                        weight *= 2 * Logs.len(c.log);
                }
                if (model.later && step.kind() == Model.Kind.APPEND && !s.campaigns[step.campaign()].live()) weight *= 0.02;
                sum[j] = total += weight;
            }
            double pick = random.nextDouble(total);
            int j = 0;
            while (sum[j] < pick) j++;
            p = p.then(model, steps.get(j));
            if (EnumSet.of(Model.Kind.ROLLBACK, Model.Kind.WIPE, Model.Kind.RETURN, Model.Kind.WAKE).contains(steps.get(j).kind()) && random.nextBoolean()) sides ^= 1 << steps.get(j).node();
            if (random.nextDouble() < drift) sides ^= 1 << random.nextInt(model.voters);
        }
        return p;
    }

    /** A walk would use up its terms and its log long before the last change. So it begins with one leader, whom some nodes stop hearing. */
    static Path throughChanges(Model model, SplittableRandom random) {
        int last = 2 * model.groups.length - 2, until = random.nextBoolean() ? last : random.nextInt(last);
        int[] deafFrom = new int[model.voters];
        for (int n = 0; n < model.voters; n++) deafFrom[n] = random.nextInt(3) == 0 ? random.nextInt(last + 2) : 99;
        Path p = new Path(null, null, model.initial());
        List<Model.Step> steps = new ArrayList<>();
        while (model.committedChanges(p.state) < until) {
            Model.State s = p.state;
            steps.clear();
            model.steps(s, step -> {
                Model.Campaign c = step.campaign() < 0 ? null : s.campaigns[step.campaign()];
                Model.Node x = s.nodes[step.node()];
                boolean helps = switch (step.kind()) {
                    case STAND -> s.campaigns.length == 0 && step.arg() == 1;
                    case VOTE, WIN, COMMIT, CHANGE -> true;
                    case PROPOSE -> c.log == 0;
                    case APPEND -> step.arg() == Logs.len(c.log) && (step.node() == c.owner || step.arg() <= deafFrom[step.node()])
                        && (x.log != c.log || c.commit > 0 && x.standing != Model.Standing.CONFIRMED);
                    default -> false;
                };
                if (helps) steps.add(step);
            });
            if (steps.isEmpty()) break;
            p = p.then(model, steps.get(random.nextInt(steps.size())));
        }
        return p;
    }

    static Path withBadDisks(Model model, Path p, SplittableRandom random) {
        for (int i = random.nextInt(12); i > 0; i--) {
            int node = random.nextInt(model.voters);
            Model.Kind kind = random.nextInt(3) == 0 ? Model.Kind.WIPE : Model.Kind.ROLLBACK;
            List<Model.Step> steps = new ArrayList<>();
            model.steps(p.state, step -> { if (step.kind() == kind && step.node() == node) steps.add(step); });
            if (!steps.isEmpty()) p = p.then(model, steps.get(random.nextInt(steps.size())));
        }
        return p;
    }

    /** Plays a run that is too long for a random walk to stumble on, as far as the model allows. */
    static String script(Model model) {
        List<String> lines;
        try { lines = java.nio.file.Files.readAllLines(java.nio.file.Path.of(options.get("file"))); }
        catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
        Path p = new Path(null, null, model.initial());
        for (String line : lines) {
            if (line.startsWith("#")) continue;
            String[] word = line.split(" ");
            for (char node : word[1].toCharArray()) {
                Model.State s = p.state;
                List<Model.Step> enabled = new ArrayList<>();
                model.steps(s, enabled::add);
                enabled.removeIf(step -> !step.kind().name().equals(word[0]) || step.node() != node - 'A'
                    || step.campaign() >= 0 && s.campaigns[step.campaign()].term() != Integer.parseInt(word[2])
                    || word.length > 3 && step.arg() != Long.parseLong(word[3]));
                if (enabled.isEmpty()) return "stopped at " + line;
                p = p.then(model, enabled.get(0));
            }
        }
        if (p.state.violation != null) found.set(p);
        return "played to the end";
    }

    static boolean sameSide(int sides, int a, int b) { return (sides >> a & 1) == (sides >> b & 1); }

    /** Deletes steps while the rest still replays to a violation. */
    static Path shrink(Model model, Path bad) {
        for (boolean progress = true; progress; ) {
            progress = false;
            for (int width = 4; width >= 1; width--)
                for (int i = list(bad).size() - width; i >= 0; i--) {
                    List<Path> trace = list(bad);
                    if (i + width > trace.size()) continue;
                    trace.subList(i, i + width).clear();
                    Path replayed = replay(model, trace);
                    if (replayed.state.violation != null) { bad = replayed; progress = true; }
                }
        }
        return bad;
    }

    static Path replay(Model model, List<Path> trace) {
        Path p = new Path(null, null, model.initial());
        for (Path old : trace) {
            List<Model.Step> enabled = new ArrayList<>();
            model.steps(p.state, enabled::add);
            for (Model.Step step : enabled) {
                if (step.kind() != old.step.kind() || step.node() != old.step.node() || step.arg() != old.step.arg()) continue;
                if (step.campaign() < 0 != old.step.campaign() < 0) continue;
                if (step.campaign() >= 0) {
                    Model.Campaign a = p.state.campaigns[step.campaign()], b = old.parent.state.campaigns[old.step.campaign()];
                    if (a.id != b.id || a.owner != b.owner) continue;
                }
                p = p.then(model, step);
                break;
            }
            if (p.state.violation != null) break;
        }
        return p;
    }

    static List<Path> list(Path end) {
        List<Path> trace = new ArrayList<>();
        for (Path p = end; p.parent != null; p = p.parent) trace.add(p);
        Collections.reverse(trace);
        return trace;
    }

    static void print(Model model, Path end) {
        for (Path p : list(end)) System.out.println(model.describe(p.parent.state, p.step, p.state));
    }
}
