package dev.weft.sql.io.load;

import static io.trino.spi.StandardErrorCode.NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.ByteStreams;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileWriter;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The uploads under way on this gateway, version 3 of their protocol. The arguments of the functions that read them are a part of it.
 *
 * <pre>
 * POST   /weft/uploads/v3                          begins one, and returns its id
 * PUT    /weft/uploads/v3/ID?file=N&name=&start=   stages a piece of the Nth file; &partition= is a JSON array, and &header= a number
 * GET    /weft/uploads/v3/ID                       keeps it from expiring
 * DELETE /weft/uploads/v3/ID                       frees its pieces
 * </pre>
 */
public final class Uploads implements WebService {
    public static final String PATH = "/weft/uploads/v3";
    public static final int PIECE_BYTES_MAX = 8 << 20;
    public static final Duration IDLE_MAX = Duration.ofMinutes(2);

    private static final int UPLOADS_MAX = 1000;
    private static final int UPLOADS_EACH_MAX = 16;
    private static final int NAME_LENGTH_MAX = 2048;

    /** A staged piece takes up to about two kilobytes of the heap, with its name and its lease. One user may have half. */
    private static final long PIECES_MAX = Heap.BYTES / 16 / 2048;

    /** Pieces get two copies, so that one worker's death does not cost the whole upload. */
    private static final CopyPlacement STAGING = CopyPlacement.upTo(2);

    private record Upload(
            String user,
            OpenLease lease,
            Map<Long, StagedFile> files,
            Map<Long, Map<Long, StagedFile.Piece>> pieces,
            AtomicLong piecesSent) {}

    private final Store store;
    private final Access access;
    private final Cache<String, Upload> uploads = CacheBuilder.newBuilder()
            .expireAfterAccess(IDLE_MAX)
            .<String, Upload>removalListener(
                    removed -> removed.getValue().lease().close())
            .build();

    Uploads(Store store, Access access) {
        this.access = access;
        this.store = store;
    }

    @Override
    public String name() {
        return "uploads";
    }

    @Override
    public boolean isStep(Request request) {
        return request.path().size() > 1;
    }

    @Override
    public boolean isMidway() {
        return !uploads.asMap().isEmpty();
    }

    @Override
    public boolean awaitsStatementsOf(String user) {
        return uploadsOf(user).findAny().isPresent();
    }

    @Override
    public Response answer(Request request) throws IOException {
        List<String> path = request.path();
        if (path.isEmpty() || !path.getFirst().equals("v3")) {
            throw new IllegalArgumentException(
                    "This gateway speaks version 3 of the upload protocol; use its version of weft");
        }
        if (path.size() == 1 && request.method().equals("POST")) {
            return text(begin(request.user()));
        }
        Upload upload = find(path.getLast(), request.user());
        switch (request.method()) {
            case "PUT" -> stage(upload, request);
            case "DELETE" -> uploads.invalidate(path.getLast());
            default -> {}
        }
        return text("");
    }

    List<StagedFile> files(String id, String user) {
        Upload upload = find(id, user);
        List<StagedFile> files = new ArrayList<>();
        synchronized (upload) {
            upload.pieces()
                    .forEach((file, pieces) -> files.add(new StagedFile(
                            upload.files().get(file).name(),
                            upload.files().get(file).partition(),
                            upload.files().get(file).header(),
                            List.copyOf(pieces.values()))));
        }
        return files;
    }

    void dropAbandoned() {
        uploads.cleanUp();
    }

    private String begin(String user) {
        Permissions.require(
                access.permissions(user).mayLoad(), "upload files without the right to create or fill a table");
        if (uploads.size() >= UPLOADS_MAX || uploadsOf(user).count() >= UPLOADS_EACH_MAX) {
            throw new IllegalStateException(
                    "Too many loads are under way on this gateway, of yours or in all; try again later");
        }
        String id = UUID.randomUUID().toString();
        uploads.put(
                id,
                new Upload(
                        user, store.openLease("load by " + user), new TreeMap<>(), new TreeMap<>(), new AtomicLong()));
        return id;
    }

    private void stage(Upload upload, Request request) throws IOException {
        long file = Long.parseLong(request.parameters().get("file"));
        long start = Long.parseLong(request.parameters().get("start"));
        int header = Integer.parseInt(request.parameters().getOrDefault("header", "0"));
        String[] partition = Json.read(request.parameters().getOrDefault("partition", "[]"), String[].class);
        if (request.parameters().values().stream().mapToInt(String::length).sum() > NAME_LENGTH_MAX) {
            throw new IllegalArgumentException(
                    "A file's name and its folders' values may have at most " + NAME_LENGTH_MAX + " characters");
        }
        if (pieces(uploads.asMap().values().stream()) >= PIECES_MAX
                || pieces(uploadsOf(upload.user())) >= PIECES_MAX / 2) {
            throw new IllegalStateException(
                    "Too much is staged on this gateway; load fewer files at once, or try again later");
        }
        upload.piecesSent().incrementAndGet();
        CopyPlacement anywhere = STAGING.byKey(ThreadLocalRandom.current().nextLong());
        try (FileWriter writer = store.create(upload.lease().lease(), anywhere)) {
            if (ByteStreams.copy(ByteStreams.limit(request.body(), PIECE_BYTES_MAX + 1), writer) > PIECE_BYTES_MAX) {
                throw new IllegalArgumentException("A piece may have at most " + PIECE_BYTES_MAX + " bytes");
            }
            var piece = new StagedFile.Piece(start, writer.finish().ref());
            synchronized (upload) {
                upload.files()
                        .put(
                                file,
                                new StagedFile(
                                        request.parameters().get("name"), Arrays.asList(partition), header, List.of()));
                upload.pieces().computeIfAbsent(file, _ -> new TreeMap<>()).put(start, piece);
            }
        }
    }

    private Stream<Upload> uploadsOf(String user) {
        return uploads.asMap().values().stream().filter(upload -> upload.user().equals(user));
    }

    private static long pieces(Stream<Upload> some) {
        return some.mapToLong(upload -> upload.piecesSent().get()).sum();
    }

    private Upload find(String id, String user) {
        Upload upload = uploads.getIfPresent(id);
        if (upload == null || !upload.user().equals(user)) {
            throw new TrinoException(NOT_FOUND, "You have no such upload on this gateway");
        }
        return upload;
    }

    private static Response text(String text) {
        return new Response("text/plain", text.getBytes(UTF_8));
    }
}
