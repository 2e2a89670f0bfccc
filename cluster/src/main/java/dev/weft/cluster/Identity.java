package dev.weft.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Records which node a directory belongs to, in which cluster, and the {@link DataFormat} of all that it holds. The
 * record is kept twice, so that one damaged file costs nothing. While it is open, it locks the directory against a
 * second process.
 */
final class Identity implements AutoCloseable {
    private static final Logger log = Logger.get(Identity.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;

    /** These are written in this order, so the first that is sound is the newest. */
    private final List<Path> copies;

    private final FileChannel lock;
    private volatile Stored stored;

    private record Header(int format) {}

    private record Stored(int format, String nodeId, String clusterId, int checksum) {
        static Stored of(String nodeId, String clusterId) {
            return new Stored(
                    DataFormat.CURRENT,
                    nodeId,
                    clusterId,
                    Hashing.crc32c()
                            .hashString(nodeId + " " + clusterId, StandardCharsets.UTF_8)
                            .asInt());
        }

        boolean isSound() {
            return DataFormat.isReadable(format) && checksum == of(nodeId, clusterId).checksum;
        }
    }

    private Identity(Path directory, FileChannel lock) {
        this.directory = directory;
        this.copies = copiesIn(directory);
        this.lock = lock;
    }

    static Identity open(Path directory) {
        try {
            DurableFiles.createDirectories(directory);
            Identity identity = new Identity(directory, FileChannel.open(directory.resolve("lock"), CREATE, WRITE));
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

    static boolean existsIn(Path directory) {
        return !copiesIn(directory).stream().allMatch(Files::notExists);
    }

    private static List<Path> copiesIn(Path directory) {
        return List.of(directory.resolve("identity.json"), directory.resolve("identity-spare.json"));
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
        if (!existsIn(directory)) {
            save(Stored.of("n" + randomId(), ""));
            return;
        }
        List<byte[]> contents = new ArrayList<>();
        IOException failure = new IOException(
                "it has no sound copy of identity.json. Restore one; or start on an empty folder to join as a new node, which gives up this one's copies of all files");
        for (Path copy : copies) {
            try {
                contents.add(Files.readAllBytes(copy));
            } catch (NoSuchFileException _) {
                // The other copy may do.
            } catch (IOException e) {
                failure = e;
            }
        }
        List<Stored> sound = contents.stream()
                .filter(json -> contents.stream().noneMatch(other -> isFlippedCopyOf(other, json)))
                .flatMap(json -> parse(json).stream())
                .toList();
        if (sound.isEmpty()) {
            throw failure;
        }
        stored = sound.getFirst();
        if (stored.format() != DataFormat.CURRENT) {
            // Older releases must be shut out before anything else is written.
            save(Stored.of(nodeId(), clusterId()));
        } else if (Collections.frequency(sound, stored) < copies.size()) {
            mendCopies();
        }
    }

    /**
     * Whether a copy differs in one bit from another that this release has written. That bit may make it look like a newer
     * release's. But such a release marks both copies before it writes anything else, so the folder is still ours.
     */
    private static boolean isFlippedCopyOf(byte[] other, byte[] json) {
        if (other.length != json.length
                || IntStream.range(0, json.length)
                                .map(index -> Integer.bitCount((other[index] ^ json[index]) & 0xFF))
                                .sum()
                        != 1) {
            return false;
        }
        try {
            return Json.read(other, Stored.class) instanceof Stored ours
                    && ours.format() == DataFormat.CURRENT
                    && ours.isSound();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns nothing if the copy is damaged, and throws if a newer release has written it. */
    private Optional<Stored> parse(byte[] json) {
        try {
            if (Json.read(json, Header.class) instanceof Header(int format) && format > DataFormat.CURRENT) {
                throw new ClusterException("Cannot use the directory %s: it %s; nothing in it was changed"
                        .formatted(directory, DataFormat.describeUnreadable(format)));
            }
            return Optional.ofNullable(Json.read(json, Stored.class)).filter(Stored::isSound);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** One sound copy is enough to start with, so a disk that takes no write does not stop the node. */
    private void mendCopies() {
        log.warn("A copy of the identity in %s is damaged or missing, and is written again", directory);
        try {
            save(stored);
        } catch (IOException e) {
            log.warn("Cannot write the identity in %s: %s", directory, e.getMessage());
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
                throw new ClusterException(
                        "Cannot write the identity in %s: %s".formatted(directory, e.getMessage()), e);
            }
        } else if (!clusterId().equals(clusterId)) {
            throw new ClusterException("The directory %s belongs to cluster %s, but the gateways to cluster %s"
                    .formatted(directory.getParent(), clusterId(), clusterId));
        }
    }

    private void save(Stored next) throws IOException {
        for (Path copy : copies) {
            DurableFiles.replace(copy, Json.toBytes(next));
        }
        stored = next;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
