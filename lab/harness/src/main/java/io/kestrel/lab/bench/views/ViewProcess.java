package io.kestrel.lab.bench.views;

import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Child;
import io.kestrel.views.RunningView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One instance of the view, as an application would run it. */
public final class ViewProcess {
    private ViewProcess() {}

    /** Returns once its tables exist. */
    static Child start(String databaseUrl, List<String> nodes, Path log) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx1g", "-cp", NodeSpec.classPath(), ViewProcess.class.getName(), databaseUrl));
        command.addAll(nodes);
        Child child = new Child(new ProcessBuilder(command), log, true);
        if (child.process().inputReader().readLine() == null)
            throw child.failure("An instance of the view did not start");
        return child;
    }

    public static void main(String[] arguments) throws IOException {
        List<String> nodes = List.of(arguments).subList(1, arguments.length);
        try (KestrelClient client = KestrelClient.builder(nodes).build();
                RunningView view = TicketViews.view().start(client, TicketViews.pool(arguments[0]))) {
            System.out.println(view.instance());
            System.in.readAllBytes();
        }
    }
}
