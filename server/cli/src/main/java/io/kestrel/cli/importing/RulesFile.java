package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads what {@code kestrel rule list --json} prints. */
public final class RulesFile {
    private RulesFile() {}

    public static List<Rule> read(Path file) {
        RuleSet rules = RuleSet.EMPTY;
        try (JsonParser json = new JsonFactory().createParser(Files.newInputStream(file))) {
            while (json.nextToken() != null) {
                Rule rule =
                        RecordFields.rule(json, "line " + json.currentLocation().getLineNr());
                if (rules.named(rule.name()) != null) throw malformed("rules", "has " + rule.name() + " twice");
                rules = rules.with(rule);
                if (rules.textBytes() > Limits.ALL_RULES_BYTES)
                    throw malformed("rules", "may have " + (Limits.ALL_RULES_BYTES >> 20) + " MiB of text at most");
                if (rules.size() > Limits.RULES) throw malformed("rules", "may number " + Limits.RULES + " at most");
            }
        } catch (JsonProcessingException e) {
            throw refusal(file, e.getOriginalMessage());
        } catch (InvalidRequestException e) {
            throw refusal(file, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw refusal(file, e.toString());
        }
        // As a listing that failed leaves it.
        if (rules.size() == 0) throw refusal(file, "it is empty. For a cluster with none, say --no-rules");
        return rules.all();
    }

    private static CommandFailure refusal(Path file, String why) {
        return CommandFailure.invalid(
                "Cannot take the rules from %s: %s. Give what 'kestrel rule list --json' prints.".formatted(file, why));
    }
}
