package dev.weft.store.backup;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.VerifiedInput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's part in backups and restores: it does the batches that a {@link FileDealer} sends it. */
public final class Movers {
    /** A batch may take long, so it is sent again and again until its outcome is there. A silent node is then soon found out. */
    static final Endpoint<Batch, Answer> MOVE = new Endpoint<>("backup.move", Batch.class, Answer.class);

    private static final Endpoint<Sighting, Void> LOOK = new Endpoint<>("backup.look", Sighting.class, Void.class);
    private static final Duration LOOK_WAIT = Duration.ofSeconds(10);
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(2);
    private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(1);

    public interface Targets {
        BackupTarget open(TargetAddress address) throws IOException;
    }

    record Batch(long id, TargetAddress address, Chore chore, List<FileRef> files) {}

    /** @param copy the new file, if one was written to the store */
    public record Moved(FileRef file, Optional<StoredFile> copy) {}

    enum Trouble {
        /** The target has no good copy of the file. */
        DAMAGED,
        NOT_SHARED,
        /** A node is away, or the store cannot do it just now. */
        PASSING,
        NO_ROOM,
        /** The target has refused, or the file is lost. */
        LASTING
    }

    record Failed(FileRef file, Trouble trouble, String message) {}

    /** A file that is in neither list was not tried. */
    record Outcome(List<Moved> moved, List<Failed> failed) {}

    private record Sighting(TargetAddress address, String mark) {}

    private static final class NotShared extends ClusterException {
        NotShared(String machine, String what, TargetAddress address) {
            super("Machine %s does not see %s %s; all nodes must share that folder, under that path"
                    .formatted(machine, what, address));
        }
    }

    record Answer(Optional<Outcome> outcome) {}

    final ClusterNode cluster;
    final Store store;
    final RandomGenerator random;

    /** The ids of this process's {@link TargetClaim}s. */
    final Set<String> claims = ConcurrentHashMap.newKeySet();

    private final DatesInUse datesInUse;
    private final Targets targets;
    private final Executor callers;
    private final Executor workers;
    private final Cache<Long, FutureTask<Outcome>> batches =
            CacheBuilder.newBuilder().expireAfterAccess(FORGOTTEN_AFTER).build();

    /**
     * @param callers wait for other nodes, and may be many
     * @param workers wait for disks and targets
     */
    public Movers(
            ClusterNode cluster,
            Store store,
            Targets targets,
            Executor callers,
            Executor workers,
            RandomGenerator random) {
        this.cluster = cluster;
        this.store = store;
        this.targets = targets;
        this.callers = callers;
        this.workers = workers;
        this.random = random;
        this.datesInUse = new DatesInUse(cluster, callers);
        cluster.rpc().handle(MOVE, this::answer);
        cluster.rpc().handle(LOOK, this::look);
        cluster.rpc().handle(TargetClaim.IS_HELD, claims::contains);
    }

    public Archive open(TargetAddress address) throws IOException {
        return new Archive(address, targets.open(address));
    }

    public DatesInUse datesInUse() {
        return datesInUse;
    }

    public Fan fan() {
        return new Fan(workers);
    }

    Fan callers() {
        return new Fan(callers);
    }

    /** Waits for about a second before another try. Rivals that tried in step would meet again. */
    public void pause(Headway headway) {
        try {
            cluster.clock().sleep(Duration.ofMillis(500 + random.nextInt(1000)));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            headway.cancel();
        }
        headway.checkNotCancelled();
    }

    /** Asks all nodes, even those that will get no file, so that a backup never lies on one machine's own disk. A silent one looks before it writes. */
    void requireShared(TargetAddress address, String mark) {
        callers()
                .allAtOnce(
                        cluster.membership().alive().stream()
                                .filter(Member::computes)
                                .toList(),
                        node -> {
                            try {
                                cluster.rpc().call(node, LOOK, new Sighting(address, mark), LOOK_WAIT);
                            } catch (RpcException e) {
                                if (e instanceof RemoteFailure failure && failure.is(NotShared.class)) {
                                    throw e;
                                }
                            }
                            return node;
                        });
    }

    private @Nullable Void look(Sighting sighting) {
        try (Archive archive = open(sighting.address())) {
            requireMark(archive, sighting.mark());
            return null;
        } catch (IOException e) {
            throw new ClusterException(sighting.address().describe(e));
        }
    }

    private void requireMark(Archive archive, String mark) throws IOException {
        if (!archive.target().has(mark)) {
            throw new NotShared(cluster.self().machine(), "what the gateway wrote to", archive.address());
        }
    }

    private Answer answer(Batch batch) throws InterruptedException, ExecutionException {
        FutureTask<Outcome> work = batches.getIfPresent(batch.id());
        if (work == null) {
            work = new FutureTask<>(() -> run(batch));
            workers.execute(work);
            batches.put(batch.id(), work);
        }
        try {
            Outcome outcome = work.get(ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS);
            batches.invalidate(batch.id());
            return new Answer(Optional.of(outcome));
        } catch (TimeoutException _) {
            return new Answer(Optional.empty());
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }

    private Outcome run(Batch batch) {
        var outcome = new Outcome(new ArrayList<>(), new ArrayList<>());
        String machine = cluster.self().machine();
        try (Archive archive = open(batch.address())) {
            if (batch.chore() instanceof Chore.Save save) {
                requireMark(archive, save.mark());
            }
            for (FileRef file : batch.files()) {
                try {
                    outcome.moved().add(new Moved(file, move(batch.chore(), file, archive)));
                } catch (NoSuchFileException | VerifiedInput.Mismatch e) {
                    if (batch.chore() instanceof Chore.Save) {
                        throw e;
                    }
                    if (outcome.failed().isEmpty() && archive.dates().isEmpty()) {
                        throw new NotShared(machine, "any backup in", batch.address());
                    }
                    outcome.failed().add(new Failed(file, Trouble.DAMAGED, archive.describeDamage(file)));
                }
            }
            return outcome;
        } catch (IOException e) {
            return stopped(
                    batch,
                    outcome,
                    Trouble.LASTING,
                    "Machine %s cannot use %s: %s"
                            .formatted(machine, batch.address(), batch.address().describe(e)));
        } catch (NotShared e) {
            return stopped(batch, outcome, Trouble.NOT_SHARED, String.valueOf(e.getMessage()));
        } catch (ClusterException e) {
            return stopped(batch, outcome, troubleOf(e), String.valueOf(e.getMessage()));
        }
    }

    private static Trouble troubleOf(ClusterException failure) {
        if (StoreException.isForWantOfRoom(failure)) {
            return Trouble.NO_ROOM;
        }
        return mayPass(failure) ? Trouble.PASSING : Trouble.LASTING;
    }

    /** Whether the failure is for want of a node that may soon be back. */
    static boolean mayPass(ClusterException failure) {
        return failure instanceof StoreException e
                ? e.reason() == StoreException.Reason.UNREACHABLE
                        || e.reason() == StoreException.Reason.TOO_FEW_MACHINES
                : failure instanceof RpcException || failure instanceof CatalogUnavailable;
    }

    /** Repeats a call through a restart of the nodes that it needs. */
    public <T> T patiently(Headway headway, Supplier<T> call) {
        Deadline deadline = Deadline.after(FileDealer.PATIENCE, cluster.clock());
        while (true) {
            headway.checkNotCancelled();
            try {
                return call.get();
            } catch (ClusterException e) {
                if (!mayPass(e) || deadline.passed()) {
                    throw e;
                }
                pause(headway);
            }
        }
    }

    /** The time of day on which the gateways agree. */
    public Instant catalogTime() {
        return cluster.catalog().now();
    }

    private static Outcome stopped(Batch batch, Outcome soFar, Trouble trouble, String message) {
        soFar.failed()
                .add(new Failed(
                        batch.files().get(soFar.moved().size() + soFar.failed().size()), trouble, message));
        return soFar;
    }

    private Optional<StoredFile> move(Chore chore, FileRef file, Archive archive) throws IOException {
        if (chore instanceof Chore.Save save) {
            archive.target().put(save.nameFor(file), file.size(), (position, into) -> store.read(file, position, into));
            return Optional.empty();
        }
        return archive.read(file, bytes -> {
            if (chore instanceof Chore.Load load) {
                try (FileWriter writer = store.create(load.lease(), load.placement())) {
                    pour(bytes, writer);
                    return Optional.of(writer.finish());
                }
            } else if (chore instanceof Chore.Reinstate) {
                store.reinstate(file, bytes);
            } else {
                pour(bytes, OutputStream.nullOutputStream());
            }
            return Optional.empty();
        });
    }

    private static void pour(InputStream from, OutputStream to) throws IOException {
        byte[] piece = new byte[4 * Store.READ_UNIT_BYTES];
        for (int count; (count = from.readNBytes(piece, 0, piece.length)) > 0; ) {
            to.write(piece, 0, count);
        }
    }
}
