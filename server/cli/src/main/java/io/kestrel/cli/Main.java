package io.kestrel.cli;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.cli.backup.BackupCommand;
import io.kestrel.cli.backup.PromoteCommand;
import io.kestrel.cli.backup.RestoreCommand;
import io.kestrel.cli.cluster.DownCommand;
import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Misreading;
import io.kestrel.cli.importing.ImportCommand;
import io.kestrel.cli.node.NodeCommand;
import io.kestrel.cli.remote.AbandonCommand;
import io.kestrel.cli.remote.AppendCommand;
import io.kestrel.cli.remote.BalancesCommand;
import io.kestrel.cli.remote.ConfirmClockCommand;
import io.kestrel.cli.remote.ConsumerCommand;
import io.kestrel.cli.remote.FollowUpCommand;
import io.kestrel.cli.remote.InitCommand;
import io.kestrel.cli.remote.MemberCommand;
import io.kestrel.cli.remote.PoolCommand;
import io.kestrel.cli.remote.ReadCommand;
import io.kestrel.cli.remote.RuleCommand;
import io.kestrel.cli.remote.SalvageCommand;
import io.kestrel.cli.remote.StatusCommand;
import io.kestrel.cli.remote.TailCommand;
import io.kestrel.cli.remote.TopCommand;
import io.kestrel.cli.remote.VerifyCommand;
import io.kestrel.cli.secrets.CertsCommand;
import io.kestrel.cli.secrets.TokenCommand;
import io.kestrel.cli.train.TrainCommand;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.protocol.text.Times;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.UnaryOperator;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code kestrel} command. */
@Command(
        name = "kestrel",
        description = "A replicated event store with dynamic consistency boundaries.",
        synopsisSubcommandLabel = "COMMAND",
        footer = """

        'kestrel jdk' prints the JDK that the launcher has chosen.

        A checkout of the sources also has demo, tickets, bench, torture and:
          test     Check formatting, static analysis and layering, and run every test.
                   With --quick, run only those that take seconds.
          dist     Make dist/ and a release archive, which need only Java.

        Examples:
          kestrel up --detach
          kestrel append SeatSold --tag seat:A1 --unless tag=seat:A1
          kestrel read --tag seat:A1
          kestrel down

        Exit codes:
          0 done, 1 failed, 2 invalid, 3 conflict, 4 unavailable, 5 outcome unknown,
          6 declined""")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            UpCommand.class,
            DownCommand.class,
            NodeCommand.class,
            InitCommand.class,
            AppendCommand.class,
            AbandonCommand.class,
            ReadCommand.class,
            TailCommand.class,
            BalancesCommand.class,
            StatusCommand.class,
            TopCommand.class,
            RuleCommand.class,
            PoolCommand.class,
            FollowUpCommand.class,
            ConsumerCommand.class,
            MemberCommand.class,
            ConfirmClockCommand.class,
            VerifyCommand.class,
            ImportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            PromoteCommand.class,
            SalvageCommand.class,
            TrainCommand.class,
            CertsCommand.class,
            TokenCommand.class);

    /** What the JVM puts in place of bytes that it cannot decode. */
    private static final char UNDECODABLE = '\uFFFD';

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Main() {}

    public static void main(String[] arguments) {
        var standardOutput = new StandardOutput();
        PrintWriter out = utf8(standardOutput);
        PrintWriter err = utf8(System.err);
        int exitCode = run(out, err, arguments);
        out.flush();
        if (standardOutput.loss().orElse(null) instanceof String reason) {
            err.println("kestrel: The output is incomplete, since it could not be written: " + reason);
            // The exit code of an append is its answer. A script that saw a failure would append again.
            boolean isAnswer = arguments.length > 0 && arguments[0].equals("append");
            if (exitCode == ExitCode.OK && !isAnswer) exitCode = ExitCode.FAILED;
        }
        System.exit(exitCode);
    }

    /** Runs one command and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine kestrel = new CommandLine(new Main());
        kestrel.getCommandSpec()
                .version("kestrel "
                        + Objects.requireNonNullElse(
                                Main.class.getPackage().getImplementationVersion(), "(not packaged)"));
        commandsNeededFor(arguments).forEach(kestrel::addSubcommand);
        return execute(kestrel.setOut(out).setErr(err), arguments.length == 0 ? new String[] {"--help"} : arguments);
    }

    /** Like {@link #main} for the arguments {@code node ...}, with a last word on the node's configuration. */
    public static void runNode(String[] arguments, UnaryOperator<NodeConfig> adjust) {
        System.exit(execute(new CommandLine(new Main()).addSubcommand(new NodeCommand(adjust)), arguments));
    }

    private static int execute(CommandLine kestrel, String[] arguments) {
        if (!EnvironmentCheck.passes(System.getenv().keySet(), kestrel.getErr())) return ExitCode.INVALID;
        if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf(UNDECODABLE) >= 0)) {
            kestrel.getErr()
                    .printf(
                            "kestrel: An argument is not text in this locale's encoding, %s, and would reach the store changed. Nothing was done. Type it in UTF-8, with LC_ALL set to a UTF-8 locale that 'locale -a' lists.%n",
                            System.getProperty("sun.jnu.encoding"));
            return ExitCode.INVALID;
        }
        var errors = new ErrorReporter();
        int exitCode = kestrel.registerConverter(Address.class, Address::parse)
                .registerConverter(ArchiveLocation.class, Main::archiveLocation)
                .registerConverter(Path.class, Main::localPath)
                .registerConverter(OffsetDateTime.class, Main::time)
                .setCaseInsensitiveEnumValuesAllowed(true)
                // An event's data may well begin with an @.
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(errors)
                .setExecutionExceptionHandler(errors)
                .execute(arguments);
        if (exitCode == ExitCode.UNAVAILABLE || exitCode == ExitCode.UNKNOWN) errors.explainConnection(kestrel);
        return exitCode;
    }

    /** Any other exception would be printed with the text, which may hold a secret by mistake. */
    private static ArchiveLocation archiveLocation(String text) {
        try {
            return ArchiveLocation.parse(meantAsTyped(text));
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static OffsetDateTime time(String text) {
        try {
            return Times.parse(text).atOffset(ZoneOffset.UTC);
        } catch (DateTimeException e) {
            throw new CommandLine.TypeConversionException("'" + text + "' " + e.getMessage());
        }
    }

    /** Otherwise s3://bucket/x would quietly become a local folder named "s3:". */
    private static Path localPath(String text) {
        if (text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+:/.*")) {
            throw new CommandLine.TypeConversionException(
                    "'" + text
                            + "' is a URL, and only paths on this machine are supported. Use a local folder, and copy it with that store's own tool");
        }
        return Path.of(meantAsTyped(text));
    }

    /** Each of these would quietly become a new folder, where the user meant one that exists. */
    private static String meantAsTyped(String path) {
        if (Misreading.ofPath(path) instanceof String problem)
            throw new CommandLine.TypeConversionException("the path " + problem);
        return path;
    }

    /** Describing a command to picocli takes reflection, so only the one that was named pays for it. */
    private static List<Class<?>> commandsNeededFor(String[] arguments) {
        List<Class<?>> commands = new ArrayList<>(COMMANDS);
        for (ExtraCommands extra : ServiceLoader.load(ExtraCommands.class)) commands.addAll(extra.commands());
        for (Class<?> command : commands) {
            if (arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0])) return List.of(command);
        }
        return commands;
    }

    private static PrintWriter utf8(OutputStream stream) {
        return new PrintWriter(stream, true, StandardCharsets.UTF_8);
    }
}
