package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import java.util.List;

/**
 * The answers that a group will get, provided the log commits as the sequencer has it through {@code restsOn}.
 *
 * @param accepted how many members, counted from the first, were given new positions
 * @param closesKey whether the member after those was Declined in a way that the log must record
 * @param restsOn the last position in the window that the answers depend on, 0 for none, or {@link #EVERYTHING}. This takes the
 *     index and the window for one history, which the caller must prove: another leader may have filled the same positions.
 */
public record Verdict(List<AppendResult> answers, int accepted, boolean closesKey, long restsOn) {
    /** All that has been sequenced so far, with what takes no position: closed keys and rule changes. */
    public static final long EVERYTHING = Long.MAX_VALUE;
}
