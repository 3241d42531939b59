package io.kestrel.gateway.call;

import io.kestrel.gateway.access.*;
import io.kestrel.model.*;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.*;

/** What a scope and a rate cost a hold of two seats. Compile it against the gateway's class path. */
public class CheckCosts {
    public static void main(String[] args) throws Exception {
        var file = Files.createTempFile("tokens", "");
        Files.writeString(file, Token.of("a", Grant.APPEND, "s").toLine() + " append-types=Code*,Order*,Seat* read-types=Code*,Order*,Seat* rate=1000000000");
        var permit = new Permit(new TokenWatch(file).tokens().identify("Bearer s"), Grant.APPEND, "", null, new AuditLog());
        Files.delete(file);
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 8; round++) {
            var groups = new FlatGroup[1000];
            for (int i = 0; i < groups.length; i++) {
                Append hold = Append.of(Event.of("SeatHeld", "seat:A" + i, "fan:" + i), Event.of("SeatHeld", "seat:B" + i, "fan:" + i));
                for (String tag : List.of("seat:A" + i, "seat:B" + i, "fan:" + i))
                    hold = hold.within(Limit.atMost(6, Query.typeAndTags("SeatHeld", tag)).less(Query.of(new Query.Item(List.of("SeatReleased", "SeatRefunded"), List.of(tag)))));
                if (round % 2 == 1)
                    hold = hold.followedBy(FollowUp.after(Duration.ofMinutes(5), Event.of("SeatReleased", "seat:A" + i, "fan:" + i), Event.of("SeatReleased", "seat:B" + i, "fan:" + i))
                            .unless(Query.typeAndTags("SeatSold", "seat:A" + i)));
                groups[i] = FlatGroup.of(Group.of(hold));
            }
            long cpu = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 1_000_000; i++) {
                permit.token().spendRequest();
                ScopeCheck.require(permit, groups[i % groups.length]);
            }
            System.out.printf("follow-up %b: %d ns, %d bytes%n", round % 2 == 1, (threads.getCurrentThreadCpuTime() - cpu) / 1_000_000, (threads.getCurrentThreadAllocatedBytes() - bytes) / 1_000_000);
        }
    }
}
