package dev.weft.sql.io.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.backup.TargetAddress;
import io.airlift.log.Logger;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The backups, or the restores, that this gateway drives. A job goes on without its client, but ends with the gateway. The same order then
 * does what is left, on any gateway.
 *
 * <pre>
 * POST   /weft/NAME/v6      takes a {@link BackupOrder}, and returns its job's id
 * GET    /weft/NAME/v6/ID   returns the job's {@link BackupJob.Status} within about a second
 * PUT    /weft/NAME/v6/ID   does the same, and says that the client has found the mark
 * DELETE /weft/NAME/v6/ID   cancels the job, if it still runs
 * </pre>
 */
public final class BackupJobs implements WebService {
    public static final String VERSION = "v" + DataFormat.CURRENT;

    /** How long a job that has ended waits for its client. */
    public static final Duration IDLE_MAX = Duration.ofMinutes(2);

    static final String BACKUPS = "backups";
    static final String RESTORES = "restores";

    private static final Logger LOG = Logger.get(BackupJobs.class);
    private static final int RUNNING_MAX = 16;

    interface Runner {
        /** Returns what the user is to read. */
        String run(BackupJob job) throws IOException, InterruptedException;
    }

    private final String name;
    private final Access access;
    private final Runner runner;
    private final Map<String, BackupJob> running = new ConcurrentHashMap<>();
    private final Cache<String, BackupJob> ended = CacheBuilder.newBuilder()
            .expireAfterWrite(IDLE_MAX)
            .maximumSize(16 * RUNNING_MAX)
            .build();

    BackupJobs(String name, Access access, Runner runner) {
        this.name = name;
        this.access = access;
        this.runner = runner;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public WebService.Response answer(WebService.Request request) throws IOException {
        access.permissions(request.user()).requireAdministrator("back up or restore");
        List<String> path = request.path();
        if (path.isEmpty() || !path.getFirst().equals(VERSION)) {
            throw new ClusterException(
                    "This gateway speaks %s of the backup protocol; use its release of weft".formatted(VERSION));
        }
        Object answer =
                path.size() == 1 ? start(orderOf(request), request.user()) : follow(path.get(1), request.method());
        return new WebService.Response("application/json", Json.toBytes(answer));
    }

    @Override
    public boolean isStep(WebService.Request request) {
        return request.path().size() > 1;
    }

    @Override
    public boolean isMidway() {
        return !running.isEmpty();
    }

    /** Forgets the jobs that no client has come for, and with them their keys. */
    void tidy() {
        ended.cleanUp();
    }

    void breakOffAll() {
        running.values().forEach(BackupJob::breakOff);
    }

    private BackupOrder orderOf(WebService.Request request) throws IOException {
        try {
            BackupOrder order = Json.read(request.body().readNBytes(1 << 16), BackupOrder.class);
            if (order != null
                    && order.address() != null
                    && order.action() != null
                    && order.service().equals(name)) {
                return order;
            }
        } catch (IllegalArgumentException _) {
            // The parser's message could quote a key.
        }
        throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "This is no order for " + name);
    }

    private Object follow(String id, String method) throws IOException {
        BackupJob job = Optional.ofNullable(running.get(id))
                .or(() -> Optional.ofNullable(ended.getIfPresent(id)))
                .orElseThrow(() -> new ClusterException(
                        "The gateway has restarted; run the command again, and it goes on from where it was"));
        if (method.equals("DELETE")) {
            job.cancel();
            return "";
        }
        if (method.equals("PUT")) {
            job.sighted();
        }
        try {
            return job.poll();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The gateway is stopping");
        }
    }

    /** A client that comes back joins its restore. A backup is never joined, since it must hold all that was confirmed before its command. */
    private synchronized String start(BackupOrder order, String user) {
        for (var other : running.entrySet()) {
            if (order.action() instanceof BackupOrder.Restore
                    && other.getValue().order.equals(order)
                    && other.getValue().goesOn()) {
                return other.getKey();
            }
        }
        if (running.size() >= RUNNING_MAX) {
            throw new ClusterException("Too many %s are under way".formatted(name));
        }
        String id = UUID.randomUUID().toString();
        var job = new BackupJob(order);
        running.put(id, job);
        LOG.info("User '%s' orders %s at %s", user, order.action(), order.address());
        Thread.ofPlatform().daemon().name("backup-job").start(() -> {
            var end = new BackupJob.End(false, "The gateway failed; see its log");
            try {
                end = outcomeOf(job);
                LOG.info(
                        "%s at %s has ended: %s",
                        order.action(),
                        order.address(),
                        end.text().lines().findFirst().orElse(""));
            } finally {
                job.end(end);
                ended.put(id, job);
                running.remove(id);
            }
        });
        return id;
    }

    private BackupJob.End outcomeOf(BackupJob job) {
        try {
            return new BackupJob.End(true, runner.run(job));
        } catch (IOException e) {
            return refusedBy(job.order.address(), e);
        } catch (UncheckedIOException e) {
            return refusedBy(job.order.address(), Objects.requireNonNull(e.getCause()));
        } catch (ClusterException | TrinoException e) {
            return new BackupJob.End(false, String.valueOf(e.getMessage()));
        } catch (InterruptedException | RuntimeException e) {
            LOG.error(e, "A job of %s failed", name);
            return new BackupJob.End(false, e.toString());
        }
    }

    private static BackupJob.End refusedBy(TargetAddress address, IOException failure) {
        return new BackupJob.End(false, "The gateway cannot use %s: %s".formatted(address, address.describe(failure)));
    }
}
