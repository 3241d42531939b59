package io.kestrel.sequencer.pick;

import static io.kestrel.model.Invariants.check;
import static io.kestrel.sequencer.FindingsDigest.mix;

import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleSet;
import io.kestrel.protocol.direct.PoolBytes;
import io.kestrel.sequencer.EventCounts;
import io.kestrel.sequencer.MemoryGrant;
import io.kestrel.sequencer.flat.NameHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A pool under one set of rules. Immutable. Its tags have consecutive <b>places</b>, with a gap after each row so that no run spans
 * two. A <b>cell</b> is one tag under one rule that covers it, and so has a balance.
 */
public final class PoolLayout {
    /** Here, in its {@link PoolState} and in the {@link TagTable}. */
    private static final int PLACE_BYTES = 56;
    /** With two copies of its balance, and the room to grow. */
    private static final int CELL_BYTES = 28;

    private static final int RULE_BYTES = 128;
    private static final int TYPE_BYTES = 48;
    private static final int CELLS_A_GRANT = 1024;

    final String name;
    final int places;
    final int longestRow;

    /** Null if it is not in force. */
    final @Nullable Rule ownRule;

    /** All that cover one of its tags. */
    final List<Rule> rules = new ArrayList<>();

    private final String ruleName;
    private final byte[] bytes;
    private final int[] offsets;
    /** Zero for a gap. */
    private final short[] lengths;

    private final int[] hashes;
    private final int[] firstCells;
    private final BitSet coveredByOwnRule = new BitSet();
    private final Map<String, Integer> ruleNumbers = new HashMap<>();
    private final Set<String> countedTypes = new HashSet<>();
    private final String commonPrefix;
    private int[] ruleOfCell = {};
    private int cells;

    /**
     * It may read the disk, where the rules are kept there.
     *
     * @param pool a valid {@code kestrel.v1.Pool}, which it keeps
     * @param places its tags and rows together
     * @param grant is asked for all that the pool will hold while it is in use, but for those bytes
     */
    public PoolLayout(byte[] pool, int places, RuleSet inForce, MemoryGrant grant) {
        grant.take((long) PLACE_BYTES * places + 2 * PoolState.MOST_VIEWS * FreeRuns.bytesFor(places));
        this.bytes = pool;
        this.places = places;
        offsets = new int[places];
        lengths = new short[places];
        hashes = new int[places];
        firstCells = new int[places + 1];

        var reader = new Reader();
        PoolBytes.walk(pool, reader);
        check(reader.place == places, "a pool has other rows than its header says");
        name = reader.name;
        ruleName = reader.rule;
        longestRow = reader.longestRow;

        ownRule = inForce.named(ruleName);
        commonPrefix = findCells(inForce, grant);
    }

    private final class Reader implements PoolBytes.Visitor {
        String name = "";
        String rule = "";
        int place;
        int rowStart;
        int longestRow;

        @Override
        public void pool(String itsName, String itsRule) {
            name = itsName;
            rule = itsRule;
        }

        @Override
        public void tag(int offset, int length) {
            offsets[place] = offset;
            lengths[place] = (short) length;
            hashes[place++] = NameHash.of(bytes, offset, length);
        }

        @Override
        public void endOfRow() {
            longestRow = Math.max(longestRow, place - rowStart);
            rowStart = ++place;
        }
    }

    /** Returns what all tags begin with. */
    private String findCells(RuleSet inForce, MemoryGrant grant) {
        String common = tag(0);
        for (int place = 0; place < places; place++) {
            firstCells[place] = cells;
            if (isGap(place)) continue;
            String tag = tag(place);
            while (!tag.startsWith(common)) common = common.substring(0, common.length() - 1);
            coveredByOwnRule.set(place, ownRule != null && ownRule.covers(tag));
            inForce.visitCovering(tag, rule -> {
                addCell(rule, inForce, grant);
                return true;
            });
        }
        firstCells[places] = cells;
        return common;
    }

    private void addCell(Rule rule, RuleSet inForce, MemoryGrant grant) {
        Integer number = ruleNumbers.get(rule.name());
        if (number == null) {
            int typesBefore = countedTypes.size();
            countedTypes.addAll(rule.taken());
            countedTypes.addAll(rule.returned());
            grant.take(
                    RULE_BYTES + inForce.bytesToKeep(rule) + (long) TYPE_BYTES * (countedTypes.size() - typesBefore));
            number = rules.size();
            rules.add(rule);
            ruleNumbers.put(rule.name(), number);
        }
        if (cells % CELLS_A_GRANT == 0) grant.take((long) CELL_BYTES * Math.min(CELLS_A_GRANT, places + cells));
        if (cells == ruleOfCell.length) ruleOfCell = Arrays.copyOf(ruleOfCell, Math.max(places, 2 * cells));
        ruleOfCell[cells++] = number;
    }

    public int places() {
        return places;
    }

    public int cells() {
        return cells;
    }

    /** Fills in the balances of these places' cells. A pick's events give its tags no amount, so no sum is needed. */
    public void count(EventCounts log, int from, int to, long[] balances) {
        for (int place = from; place < to; place++) {
            String tag = tag(place);
            for (int cell = firstCell(place); cell < firstCell(place + 1); cell++) {
                Rule rule = rules.get(ruleOf(cell));
                if (!rule.sum()) balances[cell] = log.balance(tag, rule.taken(), rule.returned(), 0);
            }
        }
    }

    /** Of all that an answer may rest on. It is the same on every node whose index is right, and never 0. */
    public long digest(long[] balances) {
        var content = new CRC32C();
        content.update(bytes);
        long digest = mix(content.getValue(), ownRule == null ? 0 : identityOf(ownRule));

        long[] identities = rules.stream().mapToLong(PoolLayout::identityOf).toArray();
        for (int place = 0; place < places; place++) {
            for (int cell = firstCell(place); cell < firstCell(place + 1); cell++)
                digest += mix(mix(identities[ruleOf(cell)], place), balances[cell]);
        }
        return digest | 1;
    }

    private static long identityOf(Rule rule) {
        long types = mix(rule.taken().hashCode(), rule.returned().hashCode());
        long covers = mix(rule.tag().hashCode(), rule.isPrefix() ? 1 : 0);
        return mix(mix(types, covers), rule.sum() ? ~rule.atMost() : rule.atMost());
    }

    /** False only if it is the same with the change and without it. */
    public boolean mayBeChangedBy(RuleChange change) {
        return change.name().equals(ruleName)
                || ruleNumbers.containsKey(change.name())
                || (change.rule() instanceof Rule rule
                        && (rule.tag().startsWith(commonPrefix) || rule.covers(commonPrefix)));
    }

    /** Of a pick's events by type, those that a rule on the pool's tags counts. No others decide what is free. */
    Map<String, Integer> counted(Map<String, Integer> types) {
        if (countedTypes.containsAll(types.keySet())) return types;
        Map<String, Integer> counted = new HashMap<>(2);
        types.forEach((type, events) -> {
            if (countedTypes.contains(type)) counted.put(type, events);
        });
        return counted;
    }

    boolean isGap(int place) {
        return lengths[place] == 0;
    }

    boolean isCoveredByOwnRule(int place) {
        return coveredByOwnRule.get(place);
    }

    String tag(int place) {
        return new String(bytes, offsets[place], lengths[place], StandardCharsets.UTF_8);
    }

    int hash(int place) {
        return hashes[place];
    }

    boolean isAt(int place, byte[] tag, int offset, int length) {
        return Arrays.equals(bytes, offsets[place], offsets[place] + lengths[place], tag, offset, offset + length);
    }

    boolean isAt(int place, PoolLayout other, int itsPlace) {
        return isAt(place, other.bytes, other.offsets[itsPlace], other.lengths[itsPlace]);
    }

    int firstCell(int place) {
        return firstCells[place];
    }

    /** As an index into {@link #rules}. */
    int ruleOf(int cell) {
        return ruleOfCell[cell];
    }
}
