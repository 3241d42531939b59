package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import java.util.List;

/**
 * The answers that a group will get, provided the log commits as the sequencer has it through {@code restsOn}.
 *
 * @param accepted how many members, counted from the first, were given new positions
 * @param restsOn the last position in the window that the answers depend on, or 0 if they depend on none
 */
public record Verdict(List<AppendResult> answers, int accepted, long restsOn) {}
