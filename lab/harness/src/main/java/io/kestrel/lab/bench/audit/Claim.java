package io.kestrel.lab.bench.audit;

import java.util.List;

/**
 * What a refusal says about the log: that at {@code position}, one of these tags had more than {@code room} live tickets.
 */
public record Claim(long position, List<String> tags, long room) {}
