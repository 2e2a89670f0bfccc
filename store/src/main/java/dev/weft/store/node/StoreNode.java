package dev.weft.store.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Placement;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.Disk;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.group.GroupView;
import dev.weft.store.lease.Leases;
import dev.weft.store.lease.Pins;
import dev.weft.store.transfer.Fanout;
import dev.weft.store.transfer.FileReader;
import dev.weft.store.transfer.Inbox;
import dev.weft.store.transfer.Locator;
import dev.weft.store.transfer.ReplicatingWriter;
import dev.weft.store.transfer.Replicator;
import dev.weft.store.upkeep.Repairer;
import dev.weft.store.upkeep.Scrubber;
import dev.weft.store.upkeep.Steward;
import dev.weft.store.upkeep.Stewardship;
import dev.weft.store.upkeep.Sweeper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One node's part of the store. */
public final class StoreNode implements Store {
    private static final Duration ROUND_PAUSE = Duration.ofSeconds(2);
    private static final Duration GRACE = Duration.ofMinutes(1);

    private final RandomGenerator random;
    private final LocalCopies copies;
    private final Leases leases;
    private final Pins pins;
    private final Inbox inbox;
    private final Replicator replicator;
    private final FileReader reader;
    private final Locator locator;
    private final Manifests manifests;
    private final Stewardship stewardship;
    private final List<Chore> chores;
    private final List<Thread> threads = new ArrayList<>();

    /** Starts no thread of its own, so that a simulation can run the {@link #chores}. */
    public StoreNode(ClusterNode cluster, Disk disk, Executor executor, RandomGenerator random) {
        this.random = random;
        var view = new GroupView(cluster.catalog());
        var fanout = new Fanout(executor);
        copies = new LocalCopies(disk, cluster.self().machine());
        leases = new Leases(cluster);
        pins = new Pins(cluster, leases);
        inbox = new Inbox(cluster, copies, view);
        replicator = new Replicator(cluster, executor, view, inbox);
        reader = new FileReader(cluster, copies, view);
        locator = new Locator(cluster, fanout, copies, view);
        manifests = new Manifests(this::readAll);
        stewardship = new Stewardship(cluster, () -> new Steward(cluster, fanout, manifests::read, GRACE, random));
        var repairer = new Repairer(copies, reader, random);
        var scrubber = new Scrubber(copies, cluster.clock(), random);
        new Sweeper(copies, view, inbox, repairer, scrubber).serve(cluster.rpc());
        chores = List.of(
                new Chore("steward", ROUND_PAUSE, stewardship::step),
                new Chore("repairer", Duration.ofMillis(250), repairer::work),
                new Chore("scrubber", Scrubber.PAUSE, () -> {
                    inbox.dropAbandoned();
                    scrubber.step();
                }));
    }

    /** Serves the copies in {@code store/} under the node's directory. */
    public static Store start(ClusterNode cluster, Path nodeDirectory) {
        Path directory = nodeDirectory.resolve("store");
        try {
            var node = new StoreNode(
                    cluster, new DirectoryDisk(directory), Thread::startVirtualThread, new SecureRandom());
            node.chores.forEach(chore -> node.threads.add(chore.start(cluster.clock())));
            return node;
        } catch (IOException e) {
            throw new ClusterException("Cannot keep files in " + directory + ": " + e.getMessage(), e);
        }
    }

    @Override
    public OpenLease openLease(String purpose) {
        return leases.open(purpose);
    }

    @Override
    public PinnedSnapshot pin() {
        return pins.pin();
    }

    @Override
    public FileWriter create(Lease lease, Placement placement) {
        return create(lease, placement, false);
    }

    @Override
    public StoredFile writeManifest(Lease lease, Placement placement, Manifest manifest) {
        try (FileWriter writer = create(lease, placement, true)) {
            writer.write(Manifests.encode(manifest));
            return writer.finish();
        }
    }

    @Override
    public void read(FileRef file, long position, ByteBuffer into) {
        reader.read(file, position, into);
    }

    @Override
    public Manifest readManifest(FileRef file) {
        return manifests.read(file);
    }

    @Override
    public List<Member> holders(FileRef file) {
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
    public StoreStatus status() {
        try {
            return stewardship.status();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("Interrupted while asking for the state of the files", e);
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1)));
        inbox.close();
    }

    public List<Chore> chores() {
        return chores;
    }

    private FileWriter create(Lease lease, Placement placement, boolean manifest) {
        var id = new FileId(lease.number(), random.nextLong());
        return new ReplicatingWriter(replicator, copies.draft(id), id, placement, manifest);
    }
}
