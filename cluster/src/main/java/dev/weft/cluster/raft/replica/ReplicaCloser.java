package dev.weft.cluster.raft.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.folder.CatalogMachine;
import io.airlift.log.Logger;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** Closes the Ratis server of a {@link Replica} that has stopped, also where Ratis would wait for ever. */
final class ReplicaCloser {
    private static final Logger log = Logger.get(ReplicaCloser.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    /** How long closing may take while the disk is idle, before Ratis is taken to wait for something that never comes. */
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(20);

    private static final Duration INTERRUPT_PERIOD = Duration.ofSeconds(1);

    private final RaftServer server;
    private final RaftServer.Division division;
    private final CatalogMachine machine;
    private @Nullable Thread closer;
    private @Nullable Deadline closeDue;

    ReplicaCloser(RaftServer server, RaftServer.Division division, CatalogMachine machine) {
        this.server = server;
        this.division = division;
        this.machine = machine;
    }

    /** Begins to close, and tells whether nothing of the replica can touch the folder any more. */
    boolean hasClosed() {
        if (closeDue == null) {
            log.warn(
                    "The catalog's replica has stopped, and will be started again: %s",
                    machine.whyStopped().orElseThrow());
        }
        Thread closing = beginClosing();
        if (closeDue == null || machine.awaitsDisk(Long.MAX_VALUE)) {
            closeDue = Deadline.after(CLOSE_PATIENCE);
        } else if (closeDue.passed()) {
            // Ratis waits for every commit to be applied, which never happens if its log fails meanwhile.
            closing.interrupt();
            interruptRatis();
            closeDue = Deadline.after(INTERRUPT_PERIOD);
        }
        return !closing.isAlive()
                && !machine.awaitsDisk(Long.MAX_VALUE)
                && machine.logWriter().filter(Thread::isAlive).isEmpty();
    }

    /**
     * After a failure Ratis closes itself on the thread that met it. That thread holds the log's lock while it waits for
     * the one that trims the log's cache, which may be waiting for the lock. Not all of Ratis's threads are in our group,
     * but all are named after the member.
     */
    private void interruptRatis() {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(division.getMemberId() + "-"))
                .forEach(Thread::interrupt);
    }

    /** The process is about to end, so this waits only so long for a disk that does not answer. */
    void closeNow() {
        Uninterruptibles.joinUninterruptibly(beginClosing(), CLOSE_TIMEOUT);
    }

    synchronized boolean isDone() {
        return closer != null && !closer.isAlive();
    }

    private synchronized Thread beginClosing() {
        if (closer == null) {
            closer = Thread.ofPlatform().daemon().name("catalog-close").start(this::closeServer);
        }
        return closer;
    }

    private void closeServer() {
        try {
            division.close();
            // A vote or an image that is being saved holds this lock, and Ratis does not wait for it.
            synchronized (division) {
                Thread.interrupted();
            }
            server.close();
        } catch (IOException e) {
            log.warn(e, "The catalog's replica did not close cleanly");
        }
    }
}
