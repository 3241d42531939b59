package io.kestrel.cli.node;

import io.kestrel.cli.common.Misreading;
import io.kestrel.protocol.text.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Supplies the options that the command line leaves out: from the environment, and failing that from a file. */
final class NodeSettings implements IDefaultValueProvider {
    static final String CONFIG = "--config";

    /** A backslash may only continue a list. Elsewhere it would be dropped, or would join the next setting to a value. */
    private static final Pattern ESCAPE = Pattern.compile("(?m)^(?!\\h*[#!]).*(\\\\(?!$)|[^,=\\h]\\h*\\\\$)");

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
        String file = fileName(option.command());
        String fromFile = file == null ? null : read(file, option.command()).getProperty(key(option));
        if (environment.get(variable(option)) instanceof String value)
            return checked(value, variable(option), option.command());
        return fromFile == null
                ? null
                : checked(fromFile.strip(), "'" + key(option) + "' in " + file, option.command());
    }

    private @Nullable String fileName(CommandSpec command) {
        OptionSpec config = command.findOption(CONFIG);
        if (config.getValue() instanceof Path given) return given.toString();
        return environment.get(variable(config)) instanceof String name
                ? checked(name, variable(config), command)
                : null;
    }

    private static String checked(String value, String source, CommandSpec command) {
        if (Misreading.ofSetting(value) instanceof String problem) throw refusal(command, source + " " + problem + ".");
        return value;
    }

    private static Properties read(String file, CommandSpec command) {
        List<String> known = command.options().stream()
                .filter(option -> !option.usageHelp() && !option.longestName().equals(CONFIG))
                .map(NodeSettings::key)
                .toList();
        var settings = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                if (!known.contains(key))
                    throw refusal(command, file + " sets '" + key + "', which is none of " + known + ".");
                if (containsKey(key)) throw refusal(command, file + " sets '" + key + "' twice. Remove one of them.");
                return super.put(key, value);
            }
        };
        try {
            String text = TextFiles.read(Path.of(file));
            if (ESCAPE.matcher(text).find())
                throw refusal(
                        command,
                        file + " has a backslash within a setting, which would be dropped. Write paths with /,"
                                + " and continue a line only after a comma.");
            settings.load(new StringReader(text));
        } catch (CharacterCodingException _) {
            throw refusal(command, file + " " + TextFiles.NOT_UTF_8 + ".");
        } catch (IOException e) {
            throw refusal(command, "Cannot read the settings in " + file + ": " + e);
        }
        return settings;
    }

    private static ParameterException refusal(CommandSpec command, String message) {
        return new ParameterException(command.commandLine(), message);
    }

    private static String key(OptionSpec option) {
        return option.longestName().substring("--".length());
    }

    static String variable(OptionSpec option) {
        return "KESTREL_" + key(option).toUpperCase(Locale.ROOT).replace('-', '_');
    }
}
