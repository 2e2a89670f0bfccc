package dev.weft.store.maintenance;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.store.FileRef;
import dev.weft.store.disk.LocalCopies;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Reads copies to find rot while another copy is still good: all of them slowly, and quickly those of a group in which
 * another node is about to give up its own. A copy whose read fails is marked as damaged, and so gets repaired.
 */
public final class Scrubber {
    /** The pause between two steps. */
    public static final Duration PAUSE = Duration.ofSeconds(1);

    private static final long PATROL_BYTES_PER_STEP_MIN = 2 << 20;
    private static final long HURRIED_BYTES_PER_STEP = 256 << 20;
    private static final int BYTES_PER_READ = 256 << 10;

    /** Each read counts as at least this many bytes, since opening even a small file has a cost. */
    private static final int BYTES_PER_READ_MIN = 32 << 10;

    private static final Duration PATROL_INTERVAL_MIN = Duration.ofSeconds(30);
    private static final Duration PATROL_LENGTH_MAX = Duration.ofDays(7);

    /** @param revision of the group's entry, so that no audit counts for a later move */
    record Audit(int group, long revision) {}

    private final LocalCopies copies;
    private final long auditBytesPerStep;
    private final Clock clock;
    private final RandomGenerator random;
    private final ByteBuffer buffer = ByteBuffer.allocate(BYTES_PER_READ);
    private final Map<Audit, Pass> audits = new ConcurrentHashMap<>();
    private Pass patrol;
    private Deadline nextPatrol;

    /**
     * Whether the patrol runs fast. It does so after a loss, since a disk that has spoiled one copy has
     * probably spoiled others.
     */
    private boolean hurried;

    private long lossesSeen;

    public Scrubber(LocalCopies copies, int cores, Clock clock, RandomGenerator random) {
        // Two holders each send half of a group that is being repaired, and each reads all of it meanwhile.
        this.auditBytesPerStep = 2 * RepairPace.allowanceFor(cores) * PAUSE.toSeconds();
        this.copies = copies;
        this.clock = clock;
        this.random = random;
        this.patrol = new Pass(List.of(), List.of());
        this.nextPatrol = Deadline.after(Duration.ZERO, clock);
    }

    public void step() {
        long budget = auditBytesPerStep;
        for (Pass audit : audits.values()) {
            budget = audit.advance(budget);
        }
        if (!hurried && copies.losses() > lossesSeen) {
            hurried = true;
            beginPatrol();
        } else if (patrol.done && nextPatrol.passed()) {
            beginPatrol();
        }
        long pace = Math.max(
                PATROL_BYTES_PER_STEP_MIN, copies.good().amount().bytes() / PATROL_LENGTH_MAX.dividedBy(PAUSE));
        patrol.advance(hurried ? Math.max(pace, HURRIED_BYTES_PER_STEP) : pace);
        if (hurried && patrol.done) {
            hurried = false;
            lossesSeen = copies.losses();
        }
    }

    private void beginPatrol() {
        nextPatrol = Deadline.after(PATROL_INTERVAL_MIN, clock);
        List<Integer> groups = new ArrayList<>(copies.good().groups());
        // Without the shuffle, a node that restarts often would never reach its last files.
        Collections.shuffle(groups, random);
        patrol = new Pass(List.of(), groups);
    }

    /**
     * Goes on with these audits and no others, and returns the groups of those that are done. Each copy that the node
     * then has in such a group was read whole, or was made, after the audit was first asked for.
     */
    Set<Integer> audit(Set<Audit> wanted) {
        audits.keySet().retainAll(wanted);
        return wanted.stream()
                .filter(audit -> audits.computeIfAbsent(audit, this::begin).done)
                .map(Audit::group)
                .collect(Collectors.toSet());
    }

    private Pass begin(Audit audit) {
        return new Pass(copies.good().in(audit.group()), List.of());
    }

    /** One reading of some files, and then of those that some groups have when it comes to them. */
    private final class Pass {
        private final List<FileRef> left;
        private final List<Integer> groupsLeft;
        private long position;
        private volatile boolean done;

        Pass(List<FileRef> files, List<Integer> groups) {
            left = new ArrayList<>(files);
            groupsLeft = new ArrayList<>(groups);
            done = !hasMore();
        }

        private boolean hasMore() {
            while (left.isEmpty() && !groupsLeft.isEmpty()) {
                left.addAll(copies.good().in(groupsLeft.removeLast()));
                Collections.shuffle(left, random);
            }
            return !left.isEmpty();
        }

        /** Reads on for up to a budget of bytes, and returns what is left of the budget. */
        long advance(long budget) {
            while (budget > 0 && hasMore()) {
                FileRef file = left.getLast();
                int length = (int) Math.min(BYTES_PER_READ, file.size() - position);
                boolean good = copies.read(file, position, buffer.clear().limit(length));
                position += length;
                budget -= Math.max(length, BYTES_PER_READ_MIN);
                if (!good || position == file.size()) {
                    left.removeLast();
                    position = 0;
                }
            }
            done = !hasMore();
            return budget;
        }
    }
}
