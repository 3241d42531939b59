package io.kestrel.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Append;
import io.kestrel.model.Group;
import io.kestrel.model.RuleSet;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;

/** Takes groups between the model and their bytes. */
public final class Groups {
    private Groups() {}

    public static FlatGroup flat(Append append) {
        return FlatGroup.of(Group.of(append));
    }

    static Findings findingsOf(Group group) {
        return new Findings(FlatGroup.of(group));
    }

    /** By the generated parser, so that it shares nothing with the layout. */
    public static Group decode(FlatGroup group) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(group.bytes(), group.offset(), group.length());
            return group.isLone()
                    ? Group.of(FromWire.append(Wire.Append.parseFrom(bytes)))
                    : FromWire.group(Wire.Group.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** What the leader has after a front with this log has sent the group: its own findings, as of the front's head. */
    static Findings throughAFront(Group group, History log, RuleSet rules) {
        Findings ofTheFront = findingsOf(group).advance(log, rules);
        Findings ofTheLeader = findingsOf(group).advance(log, rules);
        assertThat(ofTheLeader.canBeHandedOn()).isEqualTo(ofTheFront.canBeHandedOn());
        if (ofTheFront.canBeHandedOn()) assertThat(ofTheLeader.countsToBytes()).isEqualTo(ofTheFront.countsToBytes());
        return ofTheLeader;
    }
}
