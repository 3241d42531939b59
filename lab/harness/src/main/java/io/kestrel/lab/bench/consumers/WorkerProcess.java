package io.kestrel.lab.bench.consumers;

import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.check.Digests;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** One worker, as an application would run it. */
public final class WorkerProcess {
    /** The file is sparse. */
    private static final int FILE_BYTES = Integer.MAX_VALUE;

    private WorkerProcess() {}

    /** Returns once it works. */
    static Child start(String consumer, Path notes, List<String> nodes) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of(
                "-Xmx256m", "-cp", NodeSpec.classPath(), WorkerProcess.class.getName(), consumer, notes.toString()));
        command.addAll(nodes);
        Child child = new Child(new ProcessBuilder(command), notes.resolveSibling("output.log"), true);
        if (child.process().inputReader().readLine() == null) throw child.failure("A worker did not start");
        return child;
    }

    public static void main(String[] arguments) throws IOException {
        try (FileChannel file = FileChannel.open(
                        Path.of(arguments[1]),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE);
                KestrelClient client = KestrelClient.builder(List.of(arguments).subList(2, arguments.length))
                        .build()) {
            ByteBuffer notes = file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
            var next = new AtomicInteger();
            try (ConsumerWorker worker = client.consumers()
                    .work(arguments[0], message -> noteOf(message).writeTo(notes, next.getAndAdd(Handling.BYTES)))) {
                System.out.println(worker.consumer());
                System.in.readAllBytes();
            }
        }
    }

    private static Handling noteOf(ConsumerMessage message) {
        StoredEvent first = message.events().getFirst();
        return new Handling(
                first.position().value(),
                message.events().size(),
                Digests.of(first.tagValue(ConsumersScenario.FAN)),
                first.timestampMillis(),
                System.currentTimeMillis(),
                System.nanoTime());
    }
}
