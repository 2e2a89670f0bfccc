package dev.weft.store.backup;

import com.google.common.collect.Iterators;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Has the nodes do a chore for many files. A file waits in the queue of each node that could do it, and the first to be free takes it, so a
 * slow node does less. What fails is dealt again, to other nodes if there are any. Only references pass through here.
 */
public final class FileDealer {
    /** For how long nothing may succeed, which covers a node's restart. */
    static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final int TRIES_OF_LASTING_TROUBLE = 3;
    private static final int FILES_PER_DEAL = 100_000;
    private static final int BATCHES_PER_NODE = 4;
    private static final int BATCH_FILES = 32;
    private static final long BATCH_BYTES = 32 << 20;
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(15);

    /** A batch that takes longer than these two allow is stuck, as on a mount that hangs. */
    private static final Duration BATCH_OVERHEAD_MAX = Duration.ofMinutes(5);

    private static final long SLOWEST_BYTES_PER_SECOND = 100_000;

    private final Movers movers;
    private final TargetAddress address;
    private final Headway headway;
    private final Runnable heartbeat;

    /** The nodes that failed in the last round. */
    private final Set<String> shunned = ConcurrentHashMap.newKeySet();

    /** The nodes that have failed since anything last succeeded. */
    private final Set<String> triedInVain = ConcurrentHashMap.newKeySet();

    private int turn;

    public FileDealer(Movers movers, TargetAddress address, Headway headway) {
        this(movers, address, headway, () -> {});
    }

    /** @param heartbeat runs every few seconds */
    FileDealer(Movers movers, TargetAddress address, Headway headway, Runnable heartbeat) {
        this.movers = movers;
        this.address = address;
        this.headway = headway;
        this.heartbeat = heartbeat;
    }

    /**
     * Returns the files of which the target has no good copy, once all others are done.
     *
     * @param done hears of each batch, from any thread
     */
    public List<FileRef> deal(Chore chore, FileSet files, Consumer<List<Movers.Moved>> done) {
        headway.expect(files.bytes());
        List<FileRef> damaged = new ArrayList<>();
        Iterators.partition(files.stream().iterator(), Math.clamp(files.size(), 1, FILES_PER_DEAL))
                .forEachRemaining(some -> damaged.addAll(finish(chore, some, done)));
        return damaged;
    }

    private List<FileRef> finish(Chore chore, List<FileRef> files, Consumer<List<Movers.Moved>> done) {
        List<FileRef> damaged = new ArrayList<>();
        // The largest go first, so that the nodes end together.
        List<FileRef> left = files.stream()
                .sorted(Comparator.comparingLong(FileRef::size).reversed())
                .toList();
        Deadline deadline = Deadline.after(PATIENCE, movers.cluster.clock());
        for (int fruitless = 0; ; movers.pause(headway)) {
            var round = new Round(chore, done);
            round.play(left);
            damaged.addAll(round.damaged);
            left = left.stream().filter(file -> !round.settled.contains(file)).toList();
            if (left.isEmpty()) {
                triedInVain.clear();
                return damaged;
            }
            if (!round.settled.isEmpty()) {
                fruitless = 0;
                triedInVain.clear();
                deadline = Deadline.after(PATIENCE, movers.cluster.clock());
                continue;
            }
            // The trouble may be a node's own, so it counts only once no untried node is left.
            boolean triedAnother = triedInVain.addAll(shunned);
            if (deadline.passed() || (round.lasting && !triedAnother && ++fruitless == TRIES_OF_LASTING_TROUBLE)) {
                throw round.lacksRoom
                        ? new StoreException(StoreException.Reason.DISK_FULL, round.complaint)
                        : new ClusterException(round.complaint);
            }
        }
    }

    /** A holder saves its own copy, and a lost file goes back to a holder if one is left. Anything else is dealt in turn, with a second node to help out. */
    private List<Member> candidates(Chore chore, FileRef file, List<Member> workers) {
        List<Member> holders = chore instanceof Chore.Save || chore instanceof Chore.Reinstate
                ? movers.store.holders(file)
                : List.of();
        if (!holders.isEmpty() || workers.isEmpty()) {
            return preferred(holders);
        }
        // Each node that gets a lost file joins its group for a while, so they should be few.
        int first = chore instanceof Chore.Reinstate ? file.group() : turn++;
        return List.of(
                workers.get(Math.floorMod(first, workers.size())),
                workers.get(Math.floorMod(first + 1, workers.size())));
    }

    private List<Member> preferred(List<Member> nodes) {
        return avoiding(shunned, avoiding(triedInVain, nodes));
    }

    private static List<Member> avoiding(Set<String> ids, List<Member> nodes) {
        List<Member> sound =
                nodes.stream().filter(node -> !ids.contains(node.id())).toList();
        return sound.isEmpty() ? nodes : sound;
    }

    /** One try at each file, at most. */
    private final class Round {
        private final Chore chore;
        private final Consumer<List<Movers.Moved>> done;
        private final Set<FileRef> taken = ConcurrentHashMap.newKeySet();
        private final Set<FileRef> settled = ConcurrentHashMap.newKeySet();
        private final Queue<FileRef> damaged = new ConcurrentLinkedQueue<>();
        private volatile String complaint = "No node that stores files is up";
        private volatile boolean lasting;
        private volatile boolean lacksRoom;
        private volatile boolean broken;

        Round(Chore chore, Consumer<List<Movers.Moved>> done) {
            this.chore = chore;
            this.done = done;
        }

        void play(List<FileRef> files) {
            List<Member> workers = preferred(movers.cluster.membership().alive().stream()
                    .filter(Member::takesWork)
                    .toList());
            Map<Member, Queue<FileRef>> queues = new LinkedHashMap<>();
            for (FileRef file : files) {
                for (Member node : movers.patiently(headway, () -> candidates(chore, file, workers))) {
                    queues.computeIfAbsent(node, _ -> new ConcurrentLinkedQueue<>())
                            .add(file);
                }
            }
            shunned.clear();
            var lanes = Collections.nCopies(BATCHES_PER_NODE, queues.entrySet()).stream()
                    .flatMap(Set::stream)
                    .toList();
            int filesMax = Math.clamp(files.size() / Math.max(1, lanes.size()), 1, BATCH_FILES);
            movers.callers().allAtOnce(lanes, lane -> {
                try {
                    feed(lane.getKey(), lane.getValue(), filesMax);
                    return lane;
                } catch (RuntimeException e) {
                    broken = true;
                    throw e;
                }
            });
        }

        private void feed(Member node, Queue<FileRef> queue, int filesMax) {
            while (!broken && !shunned.contains(node.id())) {
                List<FileRef> files = take(queue, filesMax);
                if (files.isEmpty()) {
                    return;
                }
                Movers.Outcome outcome = await(node, new Movers.Batch(movers.random.nextLong(), address, chore, files));
                done.accept(outcome.moved());
                for (Movers.Moved moved : outcome.moved()) {
                    settled.add(moved.file());
                    headway.advance(moved.file().size());
                }
                outcome.failed().forEach(failed -> note(node, failed));
            }
        }

        private List<FileRef> take(Queue<FileRef> queue, int filesMax) {
            List<FileRef> files = new ArrayList<>();
            long bytes = 0;
            for (FileRef file; files.size() < filesMax && bytes < BATCH_BYTES && (file = queue.poll()) != null; ) {
                if (taken.add(file)) {
                    files.add(file);
                    bytes += file.size();
                }
            }
            return files;
        }

        private void note(Member node, Movers.Failed failed) {
            switch (failed.trouble()) {
                case NOT_SHARED -> throw new ClusterException(failed.message());
                case DAMAGED -> {
                    settled.add(failed.file());
                    damaged.add(failed.file());
                }
                case PASSING, NO_ROOM, LASTING -> {
                    shunned.add(node.id());
                    complaint = failed.message();
                    lasting = failed.trouble() != Movers.Trouble.PASSING;
                    if (failed.trouble() == Movers.Trouble.NO_ROOM) {
                        lacksRoom = true;
                    }
                }
            }
        }
    }

    private Movers.Outcome await(Member node, Movers.Batch batch) {
        long bytes = batch.files().stream().mapToLong(FileRef::size).sum();
        Deadline deadline = Deadline.after(
                BATCH_OVERHEAD_MAX.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND), movers.cluster.clock());
        String problem = "it makes no headway with " + address;
        try {
            while (!deadline.passed()) {
                headway.checkNotCancelled();
                heartbeat.run();
                Optional<Movers.Outcome> outcome = movers.cluster
                        .rpc()
                        .call(node, Movers.MOVE, batch, ANSWER_WAIT)
                        .outcome();
                if (outcome.isPresent()) {
                    return outcome.get();
                }
            }
        } catch (RpcException e) {
            problem = String.valueOf(e.getMessage());
        }
        String message = "Machine %s failed: %s".formatted(node.machine(), problem);
        return new Movers.Outcome(
                List.of(), List.of(new Movers.Failed(batch.files().getFirst(), Movers.Trouble.PASSING, message)));
    }
}
