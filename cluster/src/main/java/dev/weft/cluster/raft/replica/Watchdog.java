package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.Deadline;
import java.util.Arrays;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;

/** Finds that a {@link Replica} has stopped working although nothing has failed aloud. Only the supervisor's thread uses it. */
final class Watchdog {
    private final Replica replica;
    private final RaftServer.Division division;
    private final StallDetector stalls;
    private final ThreadGroup ratisThreads;
    private Deadline electionDue = Deadline.after(Ballot.WINDOW);

    Watchdog(Replica replica, RaftServer.Division division, StallDetector stalls, ThreadGroup ratisThreads) {
        this.replica = replica;
        this.division = division;
        this.stalls = stalls;
        this.ratisThreads = ratisThreads;
    }

    /** The reason to stop the replica, if there is one. */
    Optional<String> findFault() {
        if (replica.machine().awaitsDisk(replica.log().flushIndex())) {
            stalls.progressed();
        }
        if (replica.quorumCaller().isSuperseded()) {
            return Optional.of(
                    "Another process has started as the gateway %s. If this line repeats, one is a clone: stop it"
                            .formatted(replica.address()));
        }
        if (!division.getInfo().isAlive()) {
            return Optional.of("its replica has closed itself");
        }
        if (stalls.isStalled()) {
            return Optional.of("its replica has made no progress");
        }
        return hasLostItsElection() ? Optional.of("it could not save its term for an election") : Optional.empty();
    }

    /** A candidate that cannot save its term loses the thread that holds its elections, and Ratis starts no other. */
    private boolean hasLostItsElection() {
        if (!division.getInfo().isCandidate() || hasElectionThread()) {
            electionDue = Deadline.after(Ballot.WINDOW);
            return false;
        }
        if (!electionDue.passed()) {
            return false;
        }
        // Ratis holds this lock from becoming a candidate until it has started the thread, which a slow disk can delay.
        synchronized (division) {
            return division.getInfo().isCandidate() && !hasElectionThread();
        }
    }

    private boolean hasElectionThread() {
        Thread[] threads = new Thread[2 * ratisThreads.activeCount() + 8];
        return Arrays.stream(threads, 0, ratisThreads.enumerate(threads))
                .anyMatch(thread -> thread.getName().contains("LeaderElection"));
    }
}
