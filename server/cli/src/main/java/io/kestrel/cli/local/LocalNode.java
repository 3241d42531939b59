package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.NodeStatus;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, through all the processes that run it in turn. Safe for several threads. */
public final class LocalNode {
    private static final int LOG_TAIL_LINES = 15;
    private static final Duration POLITE_STOP = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final Path logDir;
    private final Path logFile;
    private final NodeHttp http;
    private volatile NodeSpec spec;
    private volatile @Nullable Process process;
    private volatile boolean paused;
    private volatile boolean endedOnPurpose;
    private volatile long logStartBytes;

    LocalNode(LocalCluster cluster, NodeSpec spec) {
        this.cluster = cluster;
        this.spec = spec;
        this.logDir = cluster.dir().resolve("logs");
        this.logFile = logDir.resolve(spec.id() + ".log");
        this.http = new NodeHttp(spec.http(), cluster.secrets().orElse(null));
    }

    public String id() {
        return spec.id();
    }

    public NodeSpec spec() {
        return spec;
    }

    public Path dataDir() {
        return spec.dataDir();
    }

    /** The output of all its processes. It lies outside the data folder. */
    public Path logFile() {
        return logFile;
    }

    public NodeHttp http() {
        return http;
    }

    public List<String> command() {
        NodeSpec locked = cluster.secrets()
                .map(secrets -> spec.plusArguments(
                        "--tls",
                        secrets.folderOf(id()).toString(),
                        "--tokens",
                        secrets.tokens().path().toString()))
                .orElse(spec);
        return locked.command(cluster.name(), cluster.foundingVoters());
    }

    /** Of its latest process; 0 before the first. */
    public long pid() {
        Process current = process;
        return current == null ? 0 : current.pid();
    }

    boolean wasEverStarted() {
        return process != null;
    }

    public boolean isAlive() {
        Process current = process;
        return current != null && current.isAlive();
    }

    public boolean isPaused() {
        return paused;
    }

    /** Whether its process ended without {@link #kill} or {@link #stop}. */
    public boolean endedByItself() {
        return process != null && !isAlive() && !endedOnPurpose;
    }

    /** Empty if it is down, frozen or not listening yet. */
    public Optional<NodeStatus> status() {
        return isAlive() && !paused ? http.status() : Optional.empty();
    }

    public boolean isReady() {
        return status().filter(NodeStatus::ready).isPresent();
    }

    /** Takes effect at its next start. */
    public void reconfigure(UnaryOperator<NodeSpec> change) {
        spec = change.apply(spec);
    }

    /** Returns once the process exists, long before the node is ready. */
    public void start() {
        spawn();
        cluster.save();
    }

    /** SIGKILL, as in a crash. Returns once the process is gone. */
    public synchronized void kill() {
        Process current = process;
        if (current == null || !current.isAlive()) return;
        endedOnPurpose = true;
        current.destroyForcibly().onExit().join();
        paused = false;
    }

    /** SIGTERM, on which a leader hands over first. Returns the exit code. */
    public synchronized int stop() {
        Process current = running();
        endedOnPurpose = true;
        current.destroy();
        if (paused) resume();
        current.onExit()
                .completeOnTimeout(current, POLITE_STOP.toSeconds(), TimeUnit.SECONDS)
                .join();
        kill();
        return current.exitValue();
    }

    /** Kills it if it runs, and starts it again. */
    public void restart() {
        kill();
        start();
    }

    /** Clears what the machine's memory knows of it, as a reboot does. Its next start must then distrust its disk. */
    public void loseSeal() {
        SealDirectory.usual().removeSealsOf(dataDir());
    }

    /** SIGSTOP. */
    public synchronized void pause() {
        signal("STOP");
        paused = true;
    }

    public synchronized void resume() {
        signal("CONT");
        paused = false;
    }

    /** Leaves it with an empty disk. It must be down. */
    public synchronized void wipe() {
        if (isAlive()) throw new IllegalStateException(id() + " is running");
        Folders.delete(dataDir());
    }

    /** Fails at once, with the end of its log, if the process ends. */
    public NodeStatus awaitReady() {
        return await("ready", NodeStatus::ready);
    }

    public NodeStatus await(String what, Predicate<NodeStatus> condition) {
        return Waiting.until(
                Waiting.TIMEOUT,
                () -> {
                    requireAlive();
                    return status().filter(condition);
                },
                () -> id() + " is still not " + what + ". " + describe());
    }

    /** Waits for the process to end by itself, and returns its exit code. */
    public int awaitExit() {
        Process current = running();
        Waiting.untilTrue(Waiting.TIMEOUT, () -> !current.isAlive(), () -> id() + " is still running. " + describe());
        return current.exitValue();
    }

    /** What its latest process has printed. */
    public String output() {
        try (var in = Files.newInputStream(logFile)) {
            in.skipNBytes(logStartBytes);
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "(cannot read " + logFile + ": " + e + ")";
        }
    }

    /** Its state and the end of its output, for a message about what went wrong. */
    public String describe() {
        String state = status().map(s -> s.waitingFor() != null
                        ? "It is waiting: " + s.waitingFor()
                        : "It is " + s.role() + " at " + s.head() + ".")
                .orElse(isAlive() ? "It does not answer." : "It is down.");
        return state + "\n" + endOfOutput();
    }

    @Override
    public String toString() {
        return id();
    }

    void requireAlive() {
        Process current = running();
        if (current.isAlive()) return;
        throw new ClusterException(id() + " stopped with exit code " + current.exitValue() + ". " + endOfOutput());
    }

    void issueCertificate(Secrets secrets) {
        Set<String> hosts = new TreeSet<>(List.of("localhost", "127.0.0.1"));
        for (String address : List.of(spec.grpc(), spec.http()))
            hosts.add(address.substring(0, address.lastIndexOf(':')));
        CertificateRole role = spec.isReplica() ? CertificateRole.REPLICA : CertificateRole.VOTER;
        secrets.issue(cluster.name(), role, id(), hosts, Secrets.USUAL_LIFE);
    }

    synchronized void spawn() {
        if (isAlive()) throw new IllegalStateException(id() + " is running already");
        cluster.secrets()
                .filter(secrets -> !Files.exists(secrets.folderOf(id())))
                .ifPresent(this::issueCertificate);
        List<String> command = new ArrayList<>(cluster.detached() ? detachingPrefix() : List.of());
        int firstFlag = command.size() + 1;
        command.addAll(command());
        // A relative path in an inherited setting begins in this process's folder, so the node runs there too.
        if (cluster.inheritsSettings()) command.add(firstFlag, "-XX:ErrorFile=" + logDir.resolve("hs_err_pid%p.log"));
        try {
            Files.createDirectories(logDir);
            logStartBytes = Files.exists(logFile) ? Files.size(logFile) : 0;
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(cluster.inheritsSettings() ? null : logDir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
            if (!cluster.inheritsSettings()) InheritedSettings.removeFrom(builder);
            Process started = cluster.detached()
                    ? builder.redirectInput(new File("/dev/null")).start()
                    : Reaper.start(builder);
            endedOnPurpose = false;
            paused = false;
            process = started;
        } catch (IOException e) {
            throw new ClusterException("Cannot start " + id() + ": " + e.getMessage(), e);
        }
    }

    /** A detached node must survive both a closed terminal and a Ctrl-C meant for whatever runs there next. */
    private static List<String> detachingPrefix() {
        return List.of(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    }

    private String endOfOutput() {
        List<String> lines = output().lines().toList();
        return lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()).stream()
                .collect(Collectors.joining("\n    ", "The end of " + logFile + ":\n    ", ""));
    }

    private Process running() {
        Process current = process;
        if (current == null) throw new IllegalStateException(id() + " was never started");
        return current;
    }

    private void signal(String name) {
        if (isAlive()) Processes.signal(pid(), name);
    }
}
