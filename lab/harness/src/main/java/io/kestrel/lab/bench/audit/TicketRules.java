package io.kestrel.lab.bench.audit;

import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Audit;
import io.kestrel.tickets.Rules;
import java.util.List;

/** A seat is sold once, a fan has at most six tickets, and a code is used no more than it may be. */
public final class TicketRules implements RuleCheck {
    private final Audit audit;

    public TicketRules(Rules rules) {
        audit = new Audit(rules);
    }

    @Override
    public void accept(StoredEvent event) {
        audit.accept(event);
    }

    @Override
    public List<String> violations() {
        return audit.report().violations().stream().map(String::valueOf).toList();
    }
}
