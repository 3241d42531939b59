package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsoleFollowUpsTest extends RealProcessTest {
    @Test
    void theConsoleCountsPendingFollowUpsAndNamesTheNext() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.open("http://" + cluster.leader().spec().http());

        committed(client().append(Append.of(Event.of("Held"))
                .followedBy(FollowUp.after(Duration.ofDays(1), Event.of("Released")))));

        browser.awaitText("#follow-ups", "(?s)1.*0.*0.*0.*of position 1");
        assertThat(browser.errors()).isEmpty();
    }
}
