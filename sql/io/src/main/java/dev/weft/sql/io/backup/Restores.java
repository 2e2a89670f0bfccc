package dev.weft.sql.io.backup;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import io.airlift.log.Logger;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes a backup in, under one lease: each {@code file?copies=} and {@code manifest?copies=}, which get new references,
 * and last the {@code listing?format=} that names them.
 */
final class Restores extends OpenTransfers<Restores.Restore> {
    /** @param fewestCopies of any file that got fewer than it should have, for want of machines */
    record Restore(OpenLease open, AtomicInteger fewestCopies) implements AutoCloseable {
        FileRef noted(StoredFile file, CopyPlacement placement) {
            if (file.machines().size() < placement.copies()) {
                fewestCopies.accumulateAndGet(file.machines().size(), Math::min);
            }
            return file.ref();
        }

        @Override
        public void close() {
            open.close();
        }
    }

    private static final Logger LOG = Logger.get(Restores.class);

    private final Catalog catalog;
    private final Membership membership;
    private final Store store;
    private final Migration migration;

    Restores(ClusterNode cluster, Store store, Access access, Migration migration) {
        super(access);
        this.catalog = cluster.catalog();
        this.membership = cluster.membership();
        this.store = store;
        this.migration = migration;
    }

    @Override
    public String name() {
        return "restores";
    }

    @Override
    Restore begin(Request request) {
        RestoreRules.requireEmpty(Transaction.on(catalog.snapshot()));
        return new Restore(store.openLease("weft restore"), new AtomicInteger(Integer.MAX_VALUE));
    }

    @Override
    Response step(Restore restore, String step, Request request) throws IOException {
        Lease lease = restore.open().lease();
        return switch (step) {
            case "file" -> json(restore.noted(write(lease, request), placementOf(request)));
            case "manifest" ->
                json(restore.noted(
                        store.writeManifest(lease, placementOf(request), read(request, Manifest.class)),
                        placementOf(request)));
            case "listing" ->
                json(install(
                        lease,
                        read(request, BackupListing.class)
                                .onAtMost(restore.fewestCopies().get()),
                        Integer.parseInt(request.parameters().get("format")),
                        request.user()));
            default -> throw new IllegalArgumentException("A restore has no step '%s'".formatted(step));
        };
    }

    @Override
    void dropAbandoned() {
        super.dropAbandoned();
        if (catalog.isLeader()) {
            RestoreRules.discardAbandoned(catalog);
        }
    }

    private StoredFile write(Lease lease, Request request) throws IOException {
        try (FileWriter writer = store.create(lease, placementOf(request))) {
            request.body().transferTo(writer);
            return writer.finish();
        }
    }

    /** Places a restored file by a random key. Without one, every file would go to this gateway's own copy group. */
    private static CopyPlacement placementOf(Request request) {
        int copies = Integer.parseInt(request.parameters().get("copies"));
        return (copies == CopyPlacement.table().copies() ? CopyPlacement.table() : CopyPlacement.upTo(copies))
                .byKey(ThreadLocalRandom.current().nextLong());
    }

    private String install(Lease lease, BackupListing listing, int format, String user) {
        if (listing.hasVersions()) {
            // A version is committed only with a majority of all members, however it was made.
            membership.probeMajority(catalog.snapshot());
        }
        RestoreRules.install(catalog, lease, migration.upToDate(format, RestoreRules.adapted(listing)));
        LOG.info("User '%s' has restored the backup of %s (%s)", user, listing.takenAt(), listing.summary());
        return listing.summary();
    }

    private static <T> T read(Request request, Class<T> type) throws IOException {
        return Json.read(request.body().readAllBytes(), type);
    }
}
