package io.kestrel.cli.node;

import io.kestrel.model.NodeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator's log when a node becomes ready or stops being so, and whom it follows. */
final class StatusLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatusLog.class);

    private boolean ready;
    private long followedTerm;

    void note(NodeStatus status) {
        if (status.leader() != null && !status.leader().equals(status.node()) && status.term() != followedTerm) {
            followedTerm = status.term();
            LOG.info("{} follows {} in term {}", status.node(), status.leader(), status.term());
        }
        if (status.ready() == ready) return;
        ready = status.ready();
        if (ready) LOG.info("{} is ready, at position {}", status.node(), status.head());
        else LOG.info("{} is no longer ready, and serves only its status", status.node());
    }
}
