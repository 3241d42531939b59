package io.kestrel.lab.bench.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ProfileTest {
    @Test
    void aThreadOrTheKernelDecidesBeforeAnyFrame() {
        assertThat(Activities.of("[kestrel-commit tid=1];io/kestrel/log/batch/Batch.seal"))
                .isEqualTo("Sequence");
        assertThat(Activities.of("[loop tid=1];io/netty/A.write;sock_sendmsg_[k]"))
                .isEqualTo("Kernel sockets, clients");
    }

    @Test
    void otherwiseTheInnermostKnownFrameDoes() {
        assertThat(Activities.of("[loop tid=1];io/netty/A.run;io/kestrel/tickets/BoxOffice.hold;java/util/List.of"))
                .isEqualTo(Activities.LOAD);
    }

    @Test
    void newCodeOnANewThreadIsUnmatched() {
        assertThat(Activities.of("[front-1 tid=1];java/lang/Thread.run;io/kestrel/node/front/Bundle.fill"))
                .isEqualTo(Activities.UNMATCHED);
    }

    @Test
    void theColumnForAllCountsEveryFollower() {
        var budget = new Budget("n2", 2);
        budget.add("Hash", "n1", 1);
        budget.add("Hash", "n2", 5);
        budget.add("Hash", "n3", 3);
        budget.add("Hash", "driver", 7);
        budget.add(Activities.LOAD, "driver", 2);

        assertThat(budget.sortedWithTotal().get("Total"))
                .isEqualTo(
                        Map.of("driver", 2.0, "clientLibrary", 7.0, "leader", 5.0, "eachFollower", 2.0, "all", 18.0));
    }

    @Test
    void aFlowIsWhatOneEndHasSentSince() {
        String ends = """
                ESTAB 0 0 127.0.0.1:5 127.0.0.1:6 users:(("java",pid=10,fd=3))
                \t cubic bytes_sent:%d segs_out:99 data_segs_out:%d
                ESTAB 0 0 [::ffff:127.0.0.1]:6 [::ffff:127.0.0.1]:5 users:(("java",pid=20,fd=4))
                \t cubic segs_out:99
                ESTAB 0 0 127.0.0.1:7 127.0.0.1:8
                \t cubic bytes_sent:1
                """;

        assertThat(Sockets.parse(ends.formatted(900, 5)).since(Sockets.parse(ends.formatted(100, 2))))
                .containsExactlyInAnyOrder(new Sockets.Flow(10, 20, 800, 3), new Sockets.Flow(20, 10, 0, 0));
    }
}
