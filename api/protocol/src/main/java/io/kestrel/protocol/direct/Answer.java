package io.kestrel.protocol.direct;

import io.kestrel.model.AppendResult;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import java.util.List;

/** What a {@code Reply} says, in the model. */
public sealed interface Answer {
    /** One result for each member. */
    record ToAppend(List<AppendResult> results) implements Answer {}

    record ToRead(ReadResult result) implements Answer {}

    record ToLookUp(KeyLookup found) implements Answer {}

    /** Refused or Invalid, for every member of a group. Unknown if this version cannot read the reply. */
    record ToAnyCall(AppendResult result) implements Answer {}

    static Answer of(Wire.Reply reply) {
        return switch (reply.getAnswerCase()) {
            case APPEND -> new ToAppend(List.of(FromWire.appendResult(reply.getAppend())));
            case GROUP -> new ToAppend(FromWire.groupResult(reply.getGroup()));
            case READ -> new ToRead(FromWire.readResult(reply.getRead()));
            case LOOK_UP -> new ToLookUp(FromWire.keyLookup(reply.getLookUp()));
            case REFUSED -> new ToAnyCall(FromWire.refused(reply.getRefused()));
            case INVALID -> new ToAnyCall(FromWire.invalid(reply.getInvalid()));
            case ANSWER_NOT_SET ->
                new ToAnyCall(new AppendResult.Unknown("the node sent an answer that this client does not know"));
        };
    }
}
