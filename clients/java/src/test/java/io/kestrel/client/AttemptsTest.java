package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Attempts.Attempt;
import io.kestrel.model.Consistency;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    @Test
    void anIdFindsItsOwnAttemptOrNoneWhileTheTableGrowsAndShrinksAroundOneThatIsStuck() {
        try (ClientRuntime runtime = ClientRuntime.start(1)) {
            Route route = new SingleRoute(runtime.nextLoop(), "unused:1", Credentials.none());
            Attempts attempts = new Attempts();
            List<Attempt> open = new ArrayList<>();
            Random random = new Random(1);
            long answeredId = 0;

            for (int wanted : List.of(3, 2_000, 0, 5, 700, 0, 1)) {
                for (int step = 0; step < 5_000; step++) {
                    if (open.size() <= wanted) {
                        Call<?> call = ReadCall.empty(route, Consistency.ANY, 0, result -> {});
                        attempts.add(call);
                        open.add(new Attempt(attempts.lastId, call, 1));
                    } else {
                        Attempt answered = open.remove(open.size() == 1 ? 0 : 1 + random.nextInt(open.size() - 1));
                        assertThat(attempts.get(answered.id())).isEqualTo(answered);
                        attempts.remove(answered);
                        if (step % 50 < 2) answeredId = answered.id();
                    }
                    assertThat(attempts.get(answeredId)).isNull();
                    assertThat(attempts.oldestCurrent()).isEqualTo(open.isEmpty() ? null : open.get(0));
                }
                assertThat(attempts.stream().count()).isEqualTo(open.size());
            }
        }
    }
}
