package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.Child;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.lab.tools.ClientBuilds;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A driver in another language. It is given a batch as one line of JSON, and gives all of its answers as another. */
final class ProcessDriver implements Driver {
    private final Child child;
    private final Writer input;
    private final BufferedReader output;

    private ProcessDriver(Path log, String program, Path script, List<String> addresses) {
        child = new Child(new ProcessBuilder(program, script.toString(), String.join(",", addresses)), log, true);
        input = child.process().outputWriter(StandardCharsets.UTF_8);
        output = child.process().inputReader(StandardCharsets.UTF_8);
    }

    static Driver python(Path log, List<String> addresses) {
        ClientBuilds.installPython();
        return new ProcessDriver(
                log, ClientBuilds.python(), ClientBuilds.pythonFolder().resolve("tests/bench.py"), addresses);
    }

    static Driver typeScript(Path log, List<String> addresses) {
        ClientBuilds.installTypeScript();
        ClientBuilds.buildTypeScript();
        return new ProcessDriver(
                log, "node", ClientBuilds.typeScriptFolder().resolve("build/test/bench.js"), addresses);
    }

    @Override
    public List<Answer> run(String operation, List<? extends Call> calls, long[] dueNanos, int callers) {
        Map<String, Object> batch = Map.of(
                "operation", operation,
                "calls", calls.stream().map(Call::toJson).toList(),
                "dueNanos", dueNanos,
                "callers", callers);
        try {
            input.write(HttpBodies.JSON.writeValueAsString(batch) + "\n");
            input.flush();
            String line = output.readLine();
            if (line == null) throw new IOException("no more output");
            List<Answer> answers = HttpBodies.JSON
                    .readTree(line)
                    .valueStream()
                    .map(answer -> new Answer(
                            answer.required("endNanos").asLong(),
                            answer.path("value").textValue(),
                            answer.path("error").textValue()))
                    .toList();
            if (answers.size() != calls.size())
                throw new IOException(answers.size() + " answers to " + calls.size() + " calls");
            return answers;
        } catch (IOException e) {
            throw new Broken(String.valueOf(
                    child.failure("Its driver failed (" + e.getMessage() + ")").getMessage()));
        }
    }

    @Override
    public void close() {
        child.close();
    }
}
