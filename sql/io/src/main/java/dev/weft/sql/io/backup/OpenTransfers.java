package dev.weft.sql.io.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import io.airlift.log.Logger;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * The backups, or the restores, under way on this gateway. Each holds on to something until its client ends it or falls
 * silent. Answers are JSON, unless they are a file's bytes.
 *
 * <pre>
 * POST   /weft/NAME/v3          begins one, and returns its id
 * GET    /weft/NAME/v3/ID       keeps it from expiring
 * DELETE /weft/NAME/v3/ID       ends it
 * ...    /weft/NAME/v3/ID/STEP  see the subclasses
 * </pre>
 */
public abstract sealed class OpenTransfers<H extends AutoCloseable> implements WebService permits Backups, Restores {
    /** The command gives a backup its own release's format, so it must have the gateway's. */
    public static final String VERSION = "v" + DataFormat.CURRENT;

    public static final Duration IDLE_MAX = Duration.ofMinutes(2);

    private static final Logger LOG = Logger.get(OpenTransfers.class);
    private static final int TRANSFERS_MAX = 16;

    private final Access access;
    private final Cache<String, H> open = CacheBuilder.newBuilder()
            .expireAfterAccess(IDLE_MAX)
            .<String, H>removalListener(removed -> release(removed.getValue()))
            .build();

    OpenTransfers(Access access) {
        this.access = access;
    }

    abstract H begin(Request request) throws IOException;

    abstract Response step(H held, String step, Request request) throws IOException;

    @Override
    public final Response answer(Request request) throws IOException {
        access.permissions(request.user()).requireAdministrator("back up or restore");
        List<String> path = request.path();
        if (path.isEmpty() || !path.getFirst().equals(VERSION)) {
            throw new ClusterException(
                    "This gateway speaks %s of the backup protocol; use its release of weft".formatted(VERSION));
        }
        if (path.size() == 1) {
            return json(add(request));
        }
        H held = open.getIfPresent(path.get(1));
        if (held == null) {
            throw new ClusterException("The gateway has restarted, or has not heard from this command for too long");
        }
        if (request.method().equals("DELETE")) {
            open.invalidate(path.get(1));
        }
        return path.size() == 2 ? json("") : step(held, path.get(2), request);
    }

    /** The request that ends a restore by putting its listing is more than a step. */
    @Override
    public final boolean isStep(Request request) {
        return request.path().size() > 1
                && !(request.method().equals("PUT") && request.path().contains("listing"));
    }

    private String add(Request request) throws IOException {
        if (open.size() >= TRANSFERS_MAX) {
            throw new ClusterException("Too many %s are under way".formatted(name()));
        }
        String id = UUID.randomUUID().toString();
        open.put(id, begin(request));
        return id;
    }

    static Response json(Object value) {
        return new Response("application/json", Json.toBytes(value));
    }

    void dropAbandoned() {
        open.cleanUp();
    }

    private static void release(AutoCloseable held) {
        try {
            held.close();
        } catch (Exception e) {
            LOG.warn(e, "A transfer did not end cleanly");
        }
    }
}
