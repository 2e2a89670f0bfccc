package dev.weft.sql.io.backup;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import io.airlift.log.Logger;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes a backup in, under one lease: each {@code file?copies=} and {@code manifest?copies=}, which get new references,
 * and last the {@code listing} that names them.
 */
final class Restores extends OpenTransfers<OpenLease> {
    private static final Logger LOG = Logger.get(Restores.class);

    private final Catalog catalog;
    private final Store store;

    Restores(Catalog catalog, Store store, Access access) {
        super(access);
        this.catalog = catalog;
        this.store = store;
    }

    @Override
    public String name() {
        return "restores";
    }

    @Override
    OpenLease begin(Request request) {
        RestoreRules.requireEmpty(Transaction.on(catalog.snapshot()));
        return store.openLease("weft restore");
    }

    @Override
    Response step(OpenLease open, String step, Request request) throws IOException {
        return switch (step) {
            case "file" -> json(write(open.lease(), request));
            case "manifest" ->
                json(store.writeManifest(open.lease(), placementOf(request), read(request, Manifest.class))
                        .ref());
            case "listing" -> json(install(open.lease(), read(request, BackupListing.class), request.user()));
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

    private FileRef write(Lease lease, Request request) throws IOException {
        try (FileWriter writer = store.create(lease, placementOf(request))) {
            request.body().transferTo(writer);
            return writer.finish().ref();
        }
    }

    /** Places a restored file by a random key. Without one, every file would go to this gateway's own copy group. */
    private static CopyPlacement placementOf(Request request) {
        return CopyPlacement.upTo(Integer.parseInt(request.parameters().get("copies")))
                .byKey(ThreadLocalRandom.current().nextLong());
    }

    private String install(Lease lease, BackupListing listing, String user) {
        RestoreRules.install(catalog, lease, listing);
        LOG.info("User '%s' has restored the backup of %s (%s)", user, listing.takenAt(), listing.summary());
        return listing.summary();
    }

    private static <T> T read(Request request, Class<T> type) throws IOException {
        return Json.read(request.body().readAllBytes(), type);
    }
}
