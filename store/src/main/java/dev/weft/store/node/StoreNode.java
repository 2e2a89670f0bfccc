package dev.weft.store.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.StoreStatus;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.Disk;
import dev.weft.store.disk.DraftCopy;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.disk.MemoryDrafts;
import dev.weft.store.disk.VerifiedInput;
import dev.weft.store.group.GroupSize;
import dev.weft.store.group.GroupView;
import dev.weft.store.lease.LapsedReaders;
import dev.weft.store.lease.OpenLeases;
import dev.weft.store.lease.SnapshotPins;
import dev.weft.store.maintenance.MaintenanceLeadership;
import dev.weft.store.maintenance.Neighbours;
import dev.weft.store.maintenance.Repairer;
import dev.weft.store.maintenance.Scrubber;
import dev.weft.store.maintenance.StoreMaintenance;
import dev.weft.store.maintenance.Sweeper;
import dev.weft.store.transfer.CopyLocator;
import dev.weft.store.transfer.CopyReceiver;
import dev.weft.store.transfer.FileReader;
import dev.weft.store.transfer.ReplicatingWriter;
import dev.weft.store.transfer.Replicator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One node's part of the store. */
public final class StoreNode implements Store {
    private static final Duration ROUND_PAUSE = Duration.ofSeconds(2);
    private static final Duration GRACE = Duration.ofMinutes(1);
    private static final int DISK_THREADS_MAX = 16 + 2 * Runtime.getRuntime().availableProcessors();

    private final ClusterNode cluster;
    private final RandomGenerator random;
    private final LocalCopies copies;
    private final LocalCopies draftsInMemory;
    private final OpenLeases leases;
    private final SnapshotPins pins;
    private final CopyReceiver copyReceiver;
    private final Replicator replicator;
    private final FileReader reader;
    private final CopyLocator locator;
    private final ManifestCache manifestCache;
    private final MaintenanceLeadership maintenanceLeadership;
    private final Registration neighboursYielding;
    private final List<PeriodicTask> periodicTasks;
    private final List<Thread> threads = new ArrayList<>();

    /** A store that keeps no unneeded copies. */
    public StoreNode(ClusterNode cluster, Disk disk, Executor executor, RandomGenerator random) {
        this(cluster, KeptCopies.none(disk), executor, random);
    }

    /** Starts no thread of its own, so that a simulation can run the {@link #periodicTasks}. */
    public StoreNode(ClusterNode cluster, KeptCopies kept, Executor executor, RandomGenerator random) {
        this(cluster, kept, executor, Runnable::run, GroupSize.USUAL, random);
    }

    /** @param diskThreads read this node's copies, so that a caller can turn to another copy meanwhile */
    public StoreNode(
            ClusterNode cluster,
            KeptCopies kept,
            Executor executor,
            Executor diskThreads,
            GroupSize size,
            RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        var view = new GroupView(cluster.catalog());
        copies = new LocalCopies(kept, cluster.self().machine());
        draftsInMemory = new LocalCopies(
                new MemoryDrafts(Heap.BYTES / 32), cluster.self().machine());
        leases = new OpenLeases(cluster);
        pins = new SnapshotPins(cluster, leases);
        copyReceiver = new CopyReceiver(cluster, copies, view, size);
        replicator = new Replicator(cluster, executor, view, copyReceiver);
        reader = new FileReader(cluster, copies, view, executor, diskThreads);
        locator = new CopyLocator(cluster, executor, copies, view);
        manifestCache = new ManifestCache(this::readAll);
        maintenanceLeadership = new MaintenanceLeadership(
                cluster,
                new LapsedReaders(cluster, executor, leases, pins),
                () -> new StoreMaintenance(cluster, executor, this::readForMaintenance, GRACE, size, random));
        var repairer = new Repairer(copies, reader, () -> cluster.diskTrouble().isPresent(), cluster.clock(), random);
        var scrubber = new Scrubber(copies, cluster.self().cores(), cluster.clock(), random);
        var neighbours = new Neighbours(cluster, kept);
        neighboursYielding = kept.room().add(neighbours);
        new Sweeper(cluster.self().id(), copies, view, copyReceiver, repairer, scrubber, neighbours)
                .serve(cluster.rpc());
        periodicTasks = List.of(
                new PeriodicTask("maintenance", ROUND_PAUSE, maintenanceLeadership::step),
                new PeriodicTask("repairer", Duration.ofMillis(250), repairer::work),
                new PeriodicTask("scrubber", Scrubber.PAUSE, () -> {
                    copyReceiver.dropAbandoned();
                    scrubber.step();
                }));
    }

    /** Fails if the node's directory has copies. A new node belongs to none of their groups, and would delete them. */
    public static void checkHasNoCopies(Path nodeDirectory) {
        Path directory = StoreFolder.in(nodeDirectory);
        String[] names = directory.toFile().list((_, name) -> !name.equals("lost+found"));
        if (names == null && !Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
            throw new ClusterException(
                    "%s cannot be listed, and may have copies of files, but cluster/identity.json is missing"
                            .formatted(directory));
        }
        if (names != null && names.length > 0) {
            throw new ClusterException(
                    "%s has copies of files, but cluster/identity.json is missing. Restore it; or move that folder away to join as a new node"
                            .formatted(directory));
        }
    }

    /** Serves the copies in {@code store/} under the node's directory, and keeps none that is not needed. */
    public static Store start(ClusterNode cluster, Path nodeDirectory) {
        return start(cluster, StoreFolder.open(nodeDirectory, Duration.ZERO));
    }

    public static Store start(ClusterNode cluster, StoreFolder folder) {
        var node = new StoreNode(
                cluster, folder.kept(), Thread::startVirtualThread, diskThreads(), GroupSize.USUAL, new SecureRandom());
        var cramped = new CrampedDisk(node.copies, cluster.clock());
        cluster.membership().observations().watch(cramped::trouble);
        node.threads.add(new PeriodicTask("room", Duration.ofMillis(250), cramped::look).start(cluster.clock()));
        node.periodicTasks.forEach(task -> node.threads.add(task.start(cluster.clock())));
        return node;
    }

    /** A read of a file would block a virtual thread's carrier. If all these threads are taken, callers read for themselves. */
    private static Executor diskThreads() {
        return new ThreadPoolExecutor(
                0,
                DISK_THREADS_MAX,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().daemon().name("store-read-", 0).factory(),
                new ThreadPoolExecutor.CallerRunsPolicy());
    }

    @Override
    public OpenLease openLease(String purpose) {
        return leases.open(purpose);
    }

    @Override
    public OpenLease openScratchLease(String purpose) {
        return leases.openScratch(purpose);
    }

    @Override
    public PinnedSnapshot pin() {
        return pins.pin();
    }

    @Override
    public FileWriter create(Lease lease, CopyPlacement placement) {
        return create(lease, placement, false);
    }

    @Override
    public StoredFile writeManifest(Lease lease, CopyPlacement placement, Manifest manifest) {
        try (FileWriter writer = create(lease, placement, true)) {
            writer.write(ManifestCache.encode(manifest));
            return writer.finish();
        }
    }

    @Override
    public void read(FileRef file, long position, ByteBuffer into) {
        try {
            reader.read(file, position, into);
        } catch (LostFileException e) {
            throw explained(e);
        }
    }

    @Override
    public Manifest readManifest(FileRef file) {
        return manifestCache.read(file);
    }

    @Override
    public List<Member> holders(FileRef file) {
        return locator.bestHolders(file);
    }

    @Override
    public List<Member> liveHolders(FileRef file) {
        return locator.likelyHolders(file);
    }

    @Override
    public Map<FileRef, List<Member>> locate(Collection<FileRef> files) {
        return locator.locate(files);
    }

    @Override
    public void discard(FileRef file) {
        locator.discard(file);
    }

    @Override
    public void reinstate(FileRef file, InputStream bytes) throws IOException {
        var verified = new VerifiedInput(file, bytes);
        try (DraftCopy draft = copies.draft(file.id())) {
            byte[] piece = new byte[READ_UNIT_BYTES];
            for (int count = verified.read(piece); count >= 0; count = verified.read(piece)) {
                draft.write(ByteBuffer.wrap(piece, 0, count));
            }
            draft.seal();
            draft.sync();
            draft.install(file);
        }
    }

    @Override
    public StoreStatus status() {
        return status(MaintenanceLeadership.COUNTING_PATIENCE);
    }

    @Override
    public StoreStatus promptStatus() {
        return status(Duration.ZERO);
    }

    private StoreStatus status(Duration forCounting) {
        try {
            return maintenanceLeadership.status(forCounting);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("Interrupted while asking for the state of the files", e);
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1)));
        copyReceiver.close();
        neighboursYielding.close();
        copies.kept().close();
    }

    public List<PeriodicTask> periodicTasks() {
        return periodicTasks;
    }

    private StoreException explained(LostFileException absence) {
        try {
            return maintenanceLeadership.explain(absence);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new StoreException(StoreException.Reason.UNREACHABLE, "Interrupted while reading a file", e);
        }
    }

    /** Maintenance reads only files that are needed, and must not wait for its own word on that. */
    private Manifest readForMaintenance(FileRef manifest) {
        return manifestCache.read(manifest, file -> {
            var bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            reader.read(file, 0, bytes);
            return bytes.array();
        });
    }

    private FileWriter create(Lease lease, CopyPlacement placement, boolean manifest) {
        var id = FileId.draw(lease, placement.kept(), random);
        LocalCopies drafts = cluster.diskTrouble().isPresent() ? draftsInMemory : copies;
        return new ReplicatingWriter(replicator, drafts.draft(id), id, placement, manifest);
    }
}
