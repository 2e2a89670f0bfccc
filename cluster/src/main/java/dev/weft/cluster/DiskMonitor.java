package dev.weft.cluster;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Measure;
import dev.weft.cluster.health.Observations;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Finds out whether the node's disk works, and how fast, by writing and reading it. A node that gets no work is probed like any other. */
public final class DiskMonitor implements AutoCloseable {
    /** A full disk needs this much more to count as well again, so that one at the limit does not change at every look. */
    private static final long MARGIN_BYTES = 32 << 20;

    private static final Logger LOG = Logger.get(DiskMonitor.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** A sync may wait for seconds behind a large model's tiles. */
    private static final Duration ANSWER_TIME_MAX = Duration.ofSeconds(30);

    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

    private final Path directory;
    private final ProbeFile file;
    private final DiskBacklog backlog = new DiskBacklog();
    private final DiskTimer syncs = new DiskTimer(backlog);
    private final DiskTimer reads = new DiskTimer(backlog);
    private final BackgroundLoop loop;
    private volatile Optional<Ailment> found = Optional.empty();
    private volatile Optional<Deadline> answerDue = Optional.empty();

    DiskMonitor(Path directory) {
        this.directory = directory;
        this.file = new ProbeFile(directory.resolve("disk-probe"));
        loop = BackgroundLoop.start("disk-monitor", () -> PERIOD, this::look);
    }

    void reportTo(Observations observations) {
        observations.watch(this::trouble);
        observations.measure(Measure.SYNC, syncs::reading);
        observations.measure(Measure.READ, reads::reading);
    }

    Optional<Ailment> trouble() {
        return answerDue.filter(Deadline::passed).isPresent() ? Optional.of(Ailment.DISK_FAILING) : found;
    }

    private void look() {
        answerDue = Optional.of(Deadline.after(ANSWER_TIME_MAX));
        Optional<Ailment> now = probe();
        answerDue = Optional.empty();
        if (!now.equals(found) && !Thread.currentThread().isInterrupted()) {
            found = now;
            now.ifPresentOrElse(
                    trouble -> LOG.warn("Work will avoid this node, because %s", trouble.description()),
                    () -> LOG.info("This node's disk is well again"));
        }
    }

    private Optional<Ailment> probe() {
        try {
            long needed = DiskReserve.BYTES + (found.equals(Optional.of(Ailment.DISK_FULL)) ? MARGIN_BYTES : 0);
            // Kept files give way here for the writers that do not ask: the catalog's log, the other logs, other
            // programs.
            if (DiskRoom.under(directory).make(DiskReserve.BYTES + MARGIN_BYTES) < needed) {
                return Optional.of(Ailment.DISK_FULL);
            }
            syncs.time(file::sync);
            reads.time(file::read);
            return Optional.empty();
        } catch (IOException e) {
            LOG.debug(e, "The disk failed its probe");
            return Optional.of(Ailment.DISK_FAILING);
        }
    }

    /** A probe that is under way would make its file after the node has let go of the folder. */
    @Override
    public void close() {
        loop.closeAndWait(CLOSE_PATIENCE);
    }
}
