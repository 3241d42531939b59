package io.kestrel.lab.bench.audit;

import io.kestrel.model.StoredEvent;
import java.util.List;

/** The business rules, checked after each event of the log in turn. */
public interface RuleCheck {
    void accept(StoredEvent event);

    List<String> violations();
}
