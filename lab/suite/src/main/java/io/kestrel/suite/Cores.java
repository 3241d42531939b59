package io.kestrel.suite;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some of this machine's cores.
 *
 * @param ids empty if a process cannot be confined to them
 */
record Cores(int count, List<Integer> ids) {
    private static final Path TASKSET = Path.of("/usr/bin/taskset");
    private static final String ALLOWED = "Cpus_allowed_list:";

    static Cores ofThisProcess() throws IOException {
        int count = Runtime.getRuntime().availableProcessors();
        if (!Files.isExecutable(TASKSET)) return new Cores(count, List.of());
        List<Integer> ids = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line -> Stream.of(line.replace(ALLOWED, "").strip().split(",")))
                .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
                .flatMap(ends ->
                        IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
                .toList();
        // Under a container's quota, other processes use up the time of any core.
        return new Cores(count, ids.size() == count ? ids : List.of());
    }

    Cores slice(int from, int to) {
        return new Cores(to - from, ids.subList(from, to));
    }

    List<String> confine(List<String> command) {
        if (ids.isEmpty()) return command;
        String list = ids.stream().map(String::valueOf).collect(joining(","));
        return Stream.concat(Stream.of(TASKSET.toString(), "-c", list), command.stream())
                .toList();
    }
}
