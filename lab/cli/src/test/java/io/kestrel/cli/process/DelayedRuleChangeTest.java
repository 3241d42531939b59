package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.model.Rule;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DelayedRuleChangeTest extends RealProcessTest {
    private final ClientProxy proxy = closedAfterwards(new ClientProxy());

    @Test
    void aChangeThatWasRepeatedAsAdvisedCannotUndoALaterOne() {
        start(options(1).customise(proxy::before));
        ClientProxy.Fault delayed = proxy.always(ClientProxy.Effect.DELAY_REQUEST, "show:7");
        CommandRun unknown = setRule("5000", "--timeout", "5").endedWith(ExitCode.UNKNOWN);
        delayed.end();
        Matcher advice = Pattern.compile("--key (\\S+)").matcher(unknown.err());
        assertThat(advice.find()).as(unknown.err()).isTrue();

        setRule("5000", "--key", advice.group(1), "--timeout", "120").succeeded();
        setRule("0", "--timeout", "120").succeeded();
        delayed.deliver();

        assertThat(setRule("5000", "--key", advice.group(1), "--timeout", "120")
                        .endedWith(ExitCode.CONFLICT)
                        .err())
                .contains("has been changed since");
        assertThat(client().admin().rules()).containsExactly(Rule.onTag("show", "show:7", 0, "SeatSold"));
    }

    private CommandRun setRule(String atMost, String... more) {
        String command = "rule set show --tag show:7 --taken SeatSold --at-most %s --connect %s"
                .formatted(atMost, proxy.addressOf("n1"));
        return CommandRun.of(
                Stream.concat(Stream.of(command.split(" ")), Stream.of(more)).toArray(String[]::new));
    }
}
