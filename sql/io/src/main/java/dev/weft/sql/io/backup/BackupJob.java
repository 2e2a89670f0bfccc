package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.store.backup.Headway;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One order under way on this gateway, or lately ended, as its thread and its client share it. */
public final class BackupJob {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration SIGHTING_WAIT = Duration.ofMinutes(2);
    private static final Duration LISTENER_WAIT = Duration.ofSeconds(5);

    /**
     * @param markToFind a file that the client must find in its folder before the job goes on
     * @param warnings all so far
     */
    public record Status(
            long bytesDone, long bytes, Optional<String> markToFind, List<String> warnings, Optional<End> end) {}

    /** @param text what the user is to read */
    public record End(boolean succeeded, String text) {}

    final BackupOrder order;
    final Headway headway = new Headway();

    private final List<String> warnings = new ArrayList<>();
    private Optional<String> markToFind = Optional.empty();
    private Optional<End> end = Optional.empty();
    private int listeners;
    private boolean brokenOff;
    private boolean holdsListeners;

    BackupJob(BackupOrder order) {
        this.order = order;
    }

    synchronized void warn(String warning) {
        warnings.add(warning);
    }

    synchronized void awaitSighting(String mark) throws InterruptedException {
        markToFind = Optional.of(mark);
        notifyAll();
        await(SIGHTING_WAIT, () -> {
            headway.checkNotCancelled();
            return markToFind.isEmpty();
        });
        if (markToFind.isPresent()) {
            throw new ClusterException("The gateway has not heard from this command for too long");
        }
    }

    synchronized void sighted() {
        markToFind = Optional.empty();
        notifyAll();
    }

    synchronized void cancel() {
        headway.cancel();
        notifyAll();
    }

    /** Stops the job because its gateway stops. Its user still wants it done. */
    synchronized void breakOff() {
        brokenOff = true;
        cancel();
    }

    synchronized boolean isCancelledByItsUser() {
        return headway.isCancelled() && !brokenOff;
    }

    /** Keeps the client's request open until the end. A restore replaces the users, so the client might not be let in again to hear of it. */
    synchronized void holdListeners() throws InterruptedException {
        holdsListeners = true;
        await(LISTENER_WAIT, () -> listeners > 0);
    }

    synchronized void end(End how) {
        end = Optional.of(how);
        markToFind = Optional.empty();
        notifyAll();
    }

    synchronized boolean goesOn() {
        return end.isEmpty() && !headway.isCancelled();
    }

    /** Waits a moment for news. */
    synchronized Status poll() throws InterruptedException {
        listeners++;
        notifyAll();
        try {
            do {
                await(POLL, () -> end.isPresent() || markToFind.isPresent());
            } while (holdsListeners && end.isEmpty());
        } finally {
            listeners--;
        }
        return new Status(headway.bytesDone(), headway.bytes(), markToFind, List.copyOf(warnings), end);
    }

    private synchronized void await(Duration patience, BooleanSupplier condition) throws InterruptedException {
        Deadline deadline = Deadline.after(patience);
        while (!condition.getAsBoolean() && !deadline.passed()) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline.remaining().toNanos());
        }
    }
}
