package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why a voter takes no part in its history: it neither votes, stands nor acknowledges. It is stored with the vote.
 *
 * @param pledges those that nothing has released yet
 * @param entered a seal has proved that the node went on in this later history, and so that the disk is from before
 */
public record Departure(
        List<StoredPledge> pledges, @Nullable UUID entered) {
    public static final Departure NONE = new Departure(List.of(), null);

    public Departure with(List<StoredPledge> more) {
        return new Departure(
                Stream.concat(pledges.stream(), more.stream()).distinct().toList(), entered);
    }

    public Departure withoutPledgeTo(UUID history) {
        return new Departure(
                pledges.stream()
                        .filter(pledge -> !pledge.history().equals(history))
                        .toList(),
                entered);
    }

    public Departure havingEntered(UUID history) {
        return new Departure(pledges, history);
    }

    public Encoder writeTo(Encoder out) {
        out.number(pledges.size());
        pledges.forEach(pledge -> pledge.writeTo(out));
        return out.optionalUuid(entered);
    }

    public static Departure readFrom(Decoder in) {
        List<StoredPledge> pledges = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) pledges.add(StoredPledge.readFrom(in));
        return new Departure(List.copyOf(pledges), in.optionalUuid());
    }
}
