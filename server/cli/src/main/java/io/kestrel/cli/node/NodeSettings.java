package io.kestrel.cli.node;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Supplies the options that the command line leaves out: from the environment, and failing that from a file. */
final class NodeSettings implements IDefaultValueProvider {
    static final String CONFIG = "--config";

    private final Map<String, String> environment;

    NodeSettings() {
        this(System.getenv());
    }

    NodeSettings(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp()) return null;
        String fromFile = file(option.command()).getProperty(key(option));
        return environment.getOrDefault(variable(option), fromFile == null ? null : fromFile.strip());
    }

    private Properties file(CommandSpec command) {
        OptionSpec config = command.findOption(CONFIG);
        Path given = config.getValue();
        String name = given != null ? given.toString() : environment.get(variable(config));
        var settings = new Properties();
        if (name == null) return settings;
        try (Reader reader = Files.newBufferedReader(Path.of(name))) {
            settings.load(reader);
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "Cannot read the settings in " + name + ": " + e);
        }
        List<String> known = command.options().stream()
                .filter(option -> !option.usageHelp() && !option.equals(config))
                .map(NodeSettings::key)
                .toList();
        for (String key : settings.stringPropertyNames()) {
            if (!known.contains(key)) {
                throw new ParameterException(
                        command.commandLine(), name + " sets '" + key + "', which is none of " + known + ".");
            }
        }
        return settings;
    }

    private static String key(OptionSpec option) {
        return option.longestName().substring("--".length());
    }

    static String variable(OptionSpec option) {
        return "KESTREL_" + key(option).toUpperCase(Locale.ROOT).replace('-', '_');
    }
}
