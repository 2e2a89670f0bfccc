package dev.weft.sql.io.backup;

import dev.weft.sql.tables.access.Access;
import dev.weft.store.FileRef;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.time.Instant;

/** Hands out one pinned snapshot: its {@code listing}, the old versions that are {@code lost}, the {@code lost-losses}, a {@code manifest?ref=} and a {@code piece?ref=&position=}. */
final class Backups extends OpenTransfers<PinnedSnapshot> {
    private static final Logger LOG = Logger.get(Backups.class);
    private static final int PIECE_BYTES = 4 << 20;

    private final String cluster;
    private final Store store;

    Backups(String cluster, Store store, Access access) {
        super(access);
        this.cluster = cluster;
        this.store = store;
    }

    @Override
    public String name() {
        return "backups";
    }

    @Override
    PinnedSnapshot begin(Request request) {
        PinnedSnapshot pin = store.pin();
        LOG.info(
                "User '%s' backs up revision %d", request.user(), pin.snapshot().revision());
        return pin;
    }

    @Override
    Response step(PinnedSnapshot pin, String step, Request request) {
        return switch (step) {
            case "listing" -> json(BackupListing.of(cluster, pin.snapshot(), Instant.now()));
            case "lost" -> json(LostVersion.all(pin.snapshot(), store));
            case "lost-losses" -> json(LostLosses.all(pin.snapshot(), store));
            case "manifest" -> json(store.readManifest(fileOf(request)));
            case "piece" ->
                piece(fileOf(request), Long.parseLong(request.parameters().get("position")));
            default -> throw new IllegalArgumentException("A backup has no step '%s'".formatted(step));
        };
    }

    private Response piece(FileRef file, long position) {
        byte[] bytes = new byte[(int) Math.min(PIECE_BYTES, file.size() - position)];
        store.read(file, position, ByteBuffer.wrap(bytes));
        return new Response("application/octet-stream", bytes);
    }

    private static FileRef fileOf(Request request) {
        return FileRef.parse(request.parameters().get("ref"));
    }
}
