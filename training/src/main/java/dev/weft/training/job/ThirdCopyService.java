package dev.weft.training.job;

import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.training.job.records.ThirdCopyRecord;
import dev.weft.training.model.Model;
import dev.weft.training.version.FileCopies;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Now and then writes a model's latest version again, with three copies, and likewise each job's last version and any
 * that has a tag. A job writes two, always to the same pair of
 * machines, so two lost disks would otherwise take every version at once. The leading gateway decides, by its
 * {@link ThirdCopyPolicy}, and the files' holders do the work.
 */
public final class ThirdCopyService implements AutoCloseable {
    private static final Logger LOG = Logger.get(ThirdCopyService.class);
    private static final Endpoint<Copy, FileRef> COPY = new Endpoint<>("version.copy", Copy.class, FileRef.class);
    private static final CopyPlacement SAFE =
            CopyPlacement.exactly(Version.SAFE_COPIES).thatCanWait();
    private static final Duration DELAY = Duration.ofSeconds(Long.getLong("weft.safekeeping-seconds", 300));
    private static final Duration COPY_TIMEOUT = Duration.ofMinutes(30);
    private static final int FILES_AT_ONCE = 64;

    record Copy(FileRef file, Lease lease) {}

    private final ClusterNode cluster;
    private final Store store;
    private final ThirdCopyPolicy thirdCopyPolicy;

    /**
     * The thread that copies files. A virtual one would keep a small node's only carrier thread from the heartbeats.
     */
    private final ExecutorService copier = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("third-copy").factory());

    private final BackgroundLoop loop;

    public ThirdCopyService(ClusterNode cluster, Store store) {
        this.cluster = cluster;
        this.store = store;
        this.thirdCopyPolicy = new ThirdCopyPolicy(cluster.clock(), InstantSource.system(), DELAY);
        cluster.rpc().handle(COPY, copy -> copier.submit(() -> rewrite(copy)).get());
        loop = BackgroundLoop.start("third-copy-check", () -> DELAY.dividedBy(5), this::round);
    }

    /**
     * Copies the models that are due, if this gateway leads. Every gateway updates its policy, so that a new leader
     * does not begin the wait afresh.
     */
    private void round() {
        if (!cluster.self().gateway()) {
            return;
        }
        for (ThirdCopyPolicy.Due due : thirdCopyPolicy.due(cluster.catalog().latest())) {
            try {
                if (cluster.catalog().isLeader() && machinesUp() >= Version.SAFE_COPIES) {
                    secure(due.model(), due.version());
                }
            } catch (ClusterException e) {
                LOG.warn(
                        "Model '%s' does not get its third copy yet: %s",
                        due.model().name(), e.getMessage());
            }
        }
    }

    private long machinesUp() {
        return cluster.membership().alive().stream()
                .filter(Member::computes)
                .map(Member::machine)
                .distinct()
                .count();
    }

    private void secure(Model model, OptionalLong number) {
        Catalog catalog = cluster.catalog();
        StoreStatus status = store.status();
        Versions.latest(catalog.latest(), model).ifPresent(latest -> ThirdCopyRecord.requireRoom(status, latest));
        long start = cluster.clock().nanos();
        try (OpenLease open = store.openLease("a third copy of model " + model.name())) {
            Lease lease = open.lease();
            catalog.update(snapshot -> ThirdCopyRecord.begin(snapshot, model, number, lease));
            Versions.held(catalog.snapshot(), model).ifPresent(version -> {
                FileRef manifest = copy(version, lease);
                catalog.update(snapshot -> ThirdCopyRecord.record(snapshot, model, version, manifest, lease));
                catalog.update(snapshot -> ThirdCopyRecord.dropOlder(snapshot, model));
                Duration took = Duration.ofNanos(cluster.clock().nanos() - start);
                thirdCopyPolicy.copied(model, took);
                LOG.info(
                        "Version %d of model '%s' has three copies, after %d ms",
                        version.number(), model.name(), took.toMillis());
            });
        }
    }

    private FileRef copy(Version version, Lease lease) {
        VersionManifest versionManifest = VersionManifest.read(store, version.manifest());
        // The runs of keyed tables stay where they are, since a running job goes on referring to them. They ask for
        // three copies anyway.
        if (!versionManifest.runFiles().isEmpty()
                && store.locate(versionManifest.runFiles()).values().stream()
                        .anyMatch(holders -> holders.size() < Version.SAFE_COPIES)) {
            throw new ClusterException("Some of its vectors are still being copied");
        }
        Map<FileRef, FileRef> copies = new ConcurrentHashMap<>();
        for (List<FileRef> files : Lists.partition(versionManifest.tileFiles(), FILES_AT_ONCE)) {
            FanOut.run(files, file -> copies.put(file, copy(file, lease)));
        }
        return store.writeManifest(
                        lease,
                        CopyPlacement.exactly(Version.SAFE_COPIES),
                        versionManifest.in(copies).toManifest())
                .ref();
    }

    private FileRef copy(FileRef file, Lease lease) {
        return HolderCalls.onAny(
                cluster, store, file, holder -> cluster.rpc().call(holder, COPY, new Copy(file, lease), COPY_TIMEOUT));
    }

    private FileRef rewrite(Copy copy) {
        return FileCopies.rewrite(store, copy.file(), SAFE, copy.lease()).ref();
    }

    @Override
    public void close() {
        loop.close();
        copier.shutdownNow();
    }
}
