package io.kestrel.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@WithKestrel
class WithKestrelTest {
    /** The second run would find the seat sold, if it did not have a node of its own. */
    @RepeatedTest(2)
    void aSeatIsSoldOnce(KestrelClient kestrel) {
        assertThat(kestrel.append(sale())).isInstanceOf(AppendResult.Committed.class);
        assertThat(kestrel.append(sale())).isInstanceOf(AppendResult.Conflict.class);
    }

    @RepeatedTest(2)
    void aRuleHoldsInTheTestThatSetsIt(KestrelClient kestrel) {
        assertThat(kestrel.admin().rules()).isEmpty();
        kestrel.admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));

        Event sold = Event.of("SeatSold", "seat:A1");
        assertThat(kestrel.append(Append.of(sold))).isInstanceOf(AppendResult.Committed.class);
        assertThat(kestrel.append(Append.of(sold))).isInstanceOf(AppendResult.Declined.class);
    }

    @Test
    void itServesHttpAndFreesItsPorts() throws IOException {
        EmbeddedKestrel kestrel = EmbeddedKestrel.start();
        try (kestrel;
                var status = URI.create("http://" + kestrel.httpAddress() + "/v1/status")
                        .toURL()
                        .openStream()) {
            assertThat(new String(status.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("leader");
        }

        try (var socket = new Socket()) {
            assertThatThrownBy(() -> socket.connect(Sockets.resolve(kestrel.grpcAddress())))
                    .isInstanceOf(ConnectException.class);
        }
    }

    @Nested
    class SharedByAClass {
        @BeforeAll
        static void sell(KestrelClient kestrel) {
            kestrel.append(sale());
        }

        @Test
        void theSaleIsThereForAnyClient(EmbeddedKestrel kestrel) {
            try (KestrelClient own = KestrelClient.connect(kestrel.grpcAddress())) {
                assertThat(own.count(Query.ALL)).isOne();
            }
        }
    }

    private static Append sale() {
        return Append.of(Event.of("SeatSold", "seat:A1")).onlyIf(Clause.noneEver(Query.tagged("seat:A1")));
    }
}
