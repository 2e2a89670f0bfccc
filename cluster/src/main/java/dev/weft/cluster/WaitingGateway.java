package dev.weft.cluster;

import dev.weft.cluster.StartNotice.Reason;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.raft.RaftCatalog;
import java.time.Duration;
import java.util.Optional;

/** Keeps the {@link StartNotice} of a gateway that has not joined yet up to date. */
final class WaitingGateway implements AutoCloseable {
    /** Trino's clients wait for a port that is shut, and fail on a notice. So an ordinary start shows none. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final StartNotice notice;
    private final NodeLocation location;
    private final RaftCatalog catalog;
    private final Deadline overdue = Deadline.after(PATIENCE);
    private Optional<Registration> shown = Optional.empty();
    private volatile Reason reason = StartNotice.UNFOUNDED;

    WaitingGateway(StartNotice notice, NodeLocation location, RaftCatalog catalog) {
        this.notice = notice;
        this.location = location;
        this.catalog = catalog;
    }

    /** @param unfounded whether only {@code weft found} is lacking */
    void update(boolean unfounded) {
        Optional<Reason> now = unfounded
                ? Optional.of(StartNotice.UNFOUNDED)
                : catalog.whyUnavailable().filter(_ -> overdue.passed()).map(why -> new Reason(brief(), why));
        if (now.isEmpty() || unfounded != reason.equals(StartNotice.UNFOUNDED)) {
            close();
        }
        now.ifPresent(current -> reason = current);
        if (now.isPresent() && shown.isEmpty()) {
            shown = Optional.of(notice.show(location.address(), location.bindAddress(), () -> reason));
        }
    }

    private String brief() {
        return catalog.whyNotAnswering().isPresent()
                ? "it cannot take part in the catalog yet, for want of other nodes or a sound disk. Its log says more"
                : "the catalog waits for its witnesses, which are absent or know of a change that the gateways lack. Its log says more";
    }

    @Override
    public void close() {
        shown.ifPresent(Registration::close);
        shown = Optional.empty();
    }
}
