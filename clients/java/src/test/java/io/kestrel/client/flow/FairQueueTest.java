package io.kestrel.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue queue = new FairQueue();

    @Test
    void tasksThatShareATagKeepTheirOrderWhileBacklogsComeAndGo() {
        Random random = new Random(1);
        List<Tagged> waiting = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            boolean grows = step / 1_000 % 2 == 0;
            if (waiting.isEmpty() || random.nextInt(4) < (grows ? 3 : 1)) {
                var task = new Tagged(Stream.generate(() -> "tag:" + random.nextInt(1 << random.nextInt(14)))
                        .limit(random.nextInt(6))
                        .toList());
                if (queue.sharesNoTagWith(task)) assertThat(waiting).noneMatch(task::sharesATagWith);
                queue.add(task, 0);
                waiting.add(task);
            } else {
                int place = waiting.indexOf((Tagged) queue.remove().task());
                Tagged next = waiting.remove(place);
                assertThat(waiting.subList(0, place)).noneMatch(next::sharesATagWith);
            }
            if (step % 100 == 0) queue.forgetServedTags();
        }
    }

    private static final class Tagged extends Task {
        private final List<String> tags;

        Tagged(List<String> tags) {
            super(Task::start, 0);
            this.tags = tags;
        }

        boolean sharesATagWith(Tagged other) {
            return !Collections.disjoint(tags, other.tags);
        }

        @Override
        protected void addTagsTo(List<String> all) {
            all.addAll(tags);
        }

        @Override
        public void start() {}

        @Override
        public void giveUp(@Nullable Refused why) {}

        @Override
        protected void answerInDoubt(Unknown why) {}
    }
}
