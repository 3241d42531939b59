package io.kestrel.cli.process;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.tools.ClientBuilds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The same worker in each client's language, as a process. Its handler leaves a file with the name of the event's type. The first call for
 * a {@code Slow} then waits for the file {@code go}, as each for a {@code Hung} does.
 * Every call for a {@code Poison} ends the process once that one has begun.
 */
enum ScriptedWorker {
    JAVA,
    PYTHON,
    TYPESCRIPT;

    static final String CONSUMER = "mail";

    private static final String IN_PYTHON = """
            import os, pathlib, sys, time
            from kestrel_client import Client
            address, folder, concurrency = sys.argv[1:]
            def wait_for(name):
                while not pathlib.Path(folder, name).exists():
                    time.sleep(0.02)
            def handle(message):
                mark = pathlib.Path(folder, message.events[0].event.type)
                is_first = not mark.exists()
                mark.touch()
                if mark.name == "Hung" or (mark.name == "Slow" and is_first):
                    wait_for("go")
                if mark.name == "Poison":
                    wait_for("Slow")
                    os._exit(1)
            Client(address).consumers.work("mail", handle, concurrency=int(concurrency))
            """;

    private static final String IN_TYPESCRIPT = """
            import { existsSync, writeFileSync } from "node:fs";
            import { setTimeout as sleep } from "node:timers/promises";
            import { Kestrel } from "@kestrel/client";
            const [address, folder, concurrency] = process.argv.slice(1);
            const waitFor = async (name) => { while (!existsSync(`${folder}/${name}`)) await sleep(20); };
            await new Kestrel(address).consumers.work("mail", async ({ events: [{ type }] }) => {
              const isFirst = !existsSync(`${folder}/${type}`);
              writeFileSync(`${folder}/${type}`, "");
              if (type === "Hung" || (type === "Slow" && isFirst)) await waitFor("go");
              if (type === "Poison") await waitFor("Slow").then(() => process.exit(1));
            }, { concurrency: Number(concurrency) });
            """;

    Process start(String address, Path folder, int concurrency) {
        List<String> command = new ArrayList<>(program());
        command.addAll(List.of(address, folder.toString(), String.valueOf(concurrency)));
        try {
            return new ProcessBuilder(command)
                    .directory(
                            this == TYPESCRIPT ? ClientBuilds.typeScriptFolder().toFile() : null)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            folder.resolve("worker.log").toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> program() {
        return switch (this) {
            case JAVA ->
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ScriptedWorker.class.getName());
            case PYTHON -> {
                Toolchain.prepare("python", ClientBuilds::installPython);
                yield List.of(ClientBuilds.python(), "-c", IN_PYTHON);
            }
            case TYPESCRIPT -> {
                Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
                ClientBuilds.buildTypeScript();
                yield List.of("node", "--input-type=module", "-e", IN_TYPESCRIPT);
            }
        };
    }

    public static void main(String[] arguments) {
        Path folder = Path.of(arguments[1]);
        KestrelClient.builder(List.of(arguments[0]))
                .build()
                .consumers()
                .work(CONSUMER, Integer.parseInt(arguments[2]), message -> {
                    String type = message.events().getFirst().event().type();
                    boolean isFirst = folder.resolve(type).toFile().createNewFile();
                    if (type.equals("Hung") || (type.equals("Slow") && isFirst)) waitFor(folder.resolve("go"));
                    if (type.equals("Poison")) {
                        waitFor(folder.resolve("Slow"));
                        Runtime.getRuntime().halt(1);
                    }
                });
    }

    private static void waitFor(Path file) throws InterruptedException {
        while (!Files.exists(file)) Thread.sleep(20);
    }
}
