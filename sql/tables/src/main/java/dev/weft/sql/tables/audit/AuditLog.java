package dev.weft.sql.tables.audit;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.table.TableProvider;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A node's part in the audit log. Only gateways record anything, and each keeps what all of them have recorded. */
public final class AuditLog implements Audit, Extension, AutoCloseable {
    private static final Logger LOG = Logger.get(AuditLog.class);
    private static final Duration WRITING_PERIOD = Duration.ofMillis(250);
    private static final Duration COPYING_PERIOD = Duration.ofSeconds(2);

    /** The size at which a file ends. A file is read into memory whole, and is the unit in which old events are removed. */
    private static final long FILE_BYTES = 1 << 20;

    private record OpenFile(String name, long bytes) {}

    private final ClusterNode cluster;
    private final AuditFolder folder;
    private final AuditMirror mirror;
    private final OwedLines owed;
    private final SecureRandom random = new SecureRandom();
    private final Map<AuditStream, AuditQueue> queues = new EnumMap<>(AuditStream.class);
    private final Map<AuditStream, OpenFile> openFiles = new EnumMap<>(AuditStream.class);
    private final List<BackgroundLoop> loops;

    public AuditLog(ClusterNode cluster, Path nodeDirectory) {
        this.cluster = cluster;
        folder = new AuditFolder(nodeDirectory.resolve("audit"));
        mirror = new AuditMirror(cluster, folder);
        for (AuditStream stream : AuditStream.values()) {
            queues.put(stream, new AuditQueue(stream, cluster.clock()));
        }
        owed = new OwedLines(folder.directory().resolve("owed"));
        owed.recover(this::record);
        loops = cluster.self().gateway()
                ? List.of(
                        BackgroundLoop.start("audit-writer", () -> WRITING_PERIOD, this::flush),
                        BackgroundLoop.start("audit-mirror", () -> COPYING_PERIOD, mirror::catchUp))
                : List.of();
    }

    @Override
    public void record(AuditEvent event) {
        if (cluster.self().gateway()) {
            queues.get(event.stream()).add(event);
        }
    }

    @Override
    public void recordIfCutShort(AuditEvent standIn) {
        if (cluster.diskTrouble().isEmpty()) {
            owed.owe(standIn.queryId(), standIn);
        }
    }

    @Override
    public void recordLast(AuditEvent event) {
        record(event);
        owed.noteRecorded(event.queryId());
    }

    /** Writes the waiting events. While the disk is in trouble, they stay in their bounded queues. */
    @Override
    public void flush() {
        if (cluster.diskTrouble().isEmpty()) {
            synchronized (openFiles) {
                List<String> recorded = owed.recorded();
                boolean written = true;
                for (var queue : queues.entrySet()) {
                    written &= write(queue.getKey(), queue.getValue());
                }
                if (written) {
                    recorded.forEach(owed::forget);
                }
            }
        }
    }

    private boolean write(AuditStream stream, AuditQueue queue) {
        byte[] lines = queue.waiting();
        if (lines.length == 0) {
            return true;
        }

        // Other gateways may have copied any part of a write that failed, so the next one begins a new file.
        OpenFile file = openFiles.remove(stream);
        if (file == null || file.bytes() >= FILE_BYTES || folder.sizeOf(file.name()) != file.bytes()) {
            file = new OpenFile(AuditFile.nameFor(stream, cluster.self().id(), random.nextLong()), 0);
        }
        try {
            folder.append(
                    file.name(),
                    file.bytes(),
                    ByteBuffer.wrap(lines),
                    folder.nextWrittenMillis(System.currentTimeMillis()));
            queue.remove(lines.length);
            openFiles.put(stream, new OpenFile(file.name(), file.bytes() + lines.length));
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot write the audit log, and will try again: %s", e.toString());
            return false;
        }
    }

    @Override
    public List<TableProvider> tableProviders() {
        return List.of(new AuditTable(folder, () -> {
            flush();
            mirror.catchUp();
        }));
    }

    @Override
    public void close() {
        flush();
        loops.forEach(BackgroundLoop::close);
    }
}
