package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.base.Json;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.HttpSession;
import dev.weft.sql.io.load.Uploads;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The client's end of {@link Uploads}. It keeps a few pieces in flight, which bounds its memory. */
final class UploadClient implements AutoCloseable {
    private static final int PIECES_IN_FLIGHT = 6;

    private final HttpSession session;
    private final Queue<CompletableFuture<byte[]>> inFlight = new ArrayDeque<>();

    UploadClient(Gateway gateway) {
        session = new HttpSession(gateway, Uploads.PATH, "", id -> new String(id, UTF_8), Uploads.IDLE_MAX);
    }

    String id() {
        return session.id();
    }

    void add(int index, InputFile file, int header, long start, byte[] piece) {
        if (inFlight.size() == PIECES_IN_FLIGHT) {
            HttpSession.await(inFlight.remove());
        }
        String query = "?file=%d&header=%d&start=%d&name=%s&partition=%s"
                .formatted(
                        index,
                        header,
                        start,
                        URLEncoder.encode(file.name(), UTF_8),
                        URLEncoder.encode(Json.write(file.partition().values()), UTF_8));
        inFlight.add(session.put(query, BodyPublishers.ofByteArray(piece)));
    }

    /** Returns when every piece is staged. */
    void finish() {
        while (!inFlight.isEmpty()) {
            HttpSession.await(inFlight.remove());
        }
    }

    @Override
    public void close() {
        session.close();
    }
}
