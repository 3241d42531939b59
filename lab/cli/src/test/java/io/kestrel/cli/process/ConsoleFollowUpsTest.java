package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsoleFollowUpsTest extends RealProcessTest {
    @Test
    void theConsoleCountsPendingFollowUpsAndListsTheNext() {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        browser.open("http://" + cluster.leader().spec().http());

        for (int days = 2; days > 0; days--)
            committed(client().append(Append.of(Event.of("Held"))
                    .followedBy(FollowUp.after(Duration.ofDays(days), Event.of("Released")))));

        browser.awaitText("#follow-ups", "(?s)2.*0.*0.*0");
        browser.awaitText("#next-follow-ups tr:first-child a", "2");
        browser.awaitText("#next-follow-ups tr:last-child a", "1");
        assertThat(browser.errors()).isEmpty();
    }
}
