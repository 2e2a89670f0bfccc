package dev.weft.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * Records which node a directory belongs to, and in which cluster. While it is open, it locks the directory against a
 * second process.
 */
final class Identity implements AutoCloseable {
    /**
     * The format of the whole directory. It is read before anything else, and must rise whenever any stored format
     * changes.
     */
    private static final int FORMAT = 1;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path file;
    private final FileChannel lock;
    private volatile Stored stored;

    private record Stored(int format, String nodeId, String clusterId, int checksum) {
        static Stored of(String nodeId, String clusterId) {
            return new Stored(
                    FORMAT,
                    nodeId,
                    clusterId,
                    Hashing.crc32c()
                            .hashString(nodeId + " " + clusterId, StandardCharsets.UTF_8)
                            .asInt());
        }
    }

    private Identity(Path file, FileChannel lock) {
        this.file = file;
        this.lock = lock;
    }

    static Identity open(Path directory) {
        try {
            DurableFiles.createDirectories(directory);
            Identity identity = new Identity(
                    directory.resolve("identity.json"), FileChannel.open(directory.resolve("lock"), CREATE, WRITE));
            try {
                identity.lockAndLoad();
                return identity;
            } catch (IOException | RuntimeException e) {
                identity.close();
                throw e;
            }
        } catch (IOException e) {
            throw new ClusterException("Cannot use the directory %s: %s".formatted(directory, e.getMessage()), e);
        }
    }

    static String randomId() {
        return HexFormat.of().toHexDigits(RANDOM.nextLong(), 12);
    }

    private void lockAndLoad() throws IOException {
        try {
            if (lock.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException _) {
            throw new IOException("another node is running in it");
        }
        if (!Files.exists(file)) {
            save(Stored.of("n" + randomId(), ""));
            return;
        }
        try {
            stored = Json.read(Files.readAllBytes(file), Stored.class);
        } catch (IllegalArgumentException _) {
            stored = null;
        }
        if (stored != null && stored.format() > 0 && stored.format() != FORMAT) {
            throw new IOException("it has format %d, and this release reads format %d; nothing in it was changed"
                    .formatted(stored.format(), FORMAT));
        }
        if (stored == null || !stored.equals(Stored.of(stored.nodeId(), stored.clusterId()))) {
            throw new IOException(
                    file.getFileName()
                            + " is damaged. Restore it; or delete it to join as a new node, which gives up this disk's copies of all files");
        }
    }

    String nodeId() {
        return stored.nodeId();
    }

    /** The cluster's id, which is empty until the node has first joined. */
    String clusterId() {
        return stored.clusterId();
    }

    /** Ties the disk to a cluster for good. In another, its files would look like garbage and be collected. */
    void bindTo(String clusterId) {
        if (clusterId().isEmpty()) {
            try {
                save(Stored.of(nodeId(), clusterId));
            } catch (IOException e) {
                throw new ClusterException("Cannot write %s: %s".formatted(file, e.getMessage()), e);
            }
        } else if (!clusterId().equals(clusterId)) {
            throw new ClusterException("The directory %s belongs to cluster %s, but the gateways to cluster %s"
                    .formatted(file.getParent().getParent(), clusterId(), clusterId));
        }
    }

    private void save(Stored next) throws IOException {
        DurableFiles.replace(file, Json.toBytes(next));
        stored = next;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
