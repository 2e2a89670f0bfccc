package dev.weft.server.unload;

import dev.weft.cluster.base.TemporaryFile;
import dev.weft.sql.io.unload.Fragment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Puts pieces together from their fragments. Every thread of a cluster may have one under way, so some may wait on disk. */
final class Pieces implements AutoCloseable {
    private final Map<String, Long> bytesReceived = new HashMap<>();
    private final Map<String, byte[]> inMemory = new HashMap<>();
    private final Map<String, TemporaryFile> onDisk = new HashMap<>();
    private long memoryLeft;

    Pieces(long memoryBytes) {
        memoryLeft = memoryBytes;
    }

    /** Returns the fragment's piece, if that is now whole. */
    Optional<byte[]> add(Fragment fragment) throws IOException {
        if (fragment.bytes().length == fragment.size()) {
            return Optional.of(fragment.bytes());
        }
        String piece = fragment.piece();
        if (!bytesReceived.containsKey(piece) && fragment.size() > memoryLeft) {
            Path path = Path.of(System.getProperty("java.io.tmpdir"), "weft-unload-" + UUID.randomUUID());
            onDisk.put(piece, new TemporaryFile(path));
        }
        bytesReceived.merge(piece, (long) fragment.bytes().length, Long::sum);
        boolean isLast = bytesReceived.remove(piece, fragment.size());
        TemporaryFile file = onDisk.get(piece);
        return file == null ? addInMemory(fragment, isLast) : addToFile(file, fragment, isLast);
    }

    boolean areAllWhole() {
        return bytesReceived.isEmpty();
    }

    private Optional<byte[]> addInMemory(Fragment fragment, boolean isLast) {
        byte[] bytes = inMemory.computeIfAbsent(fragment.piece(), _ -> {
            memoryLeft -= fragment.size();
            return new byte[Math.toIntExact(fragment.size())];
        });
        ByteBuffer.wrap(bytes).put(Math.toIntExact(fragment.offset()), fragment.bytes());
        if (!isLast) {
            return Optional.empty();
        }
        inMemory.remove(fragment.piece());
        memoryLeft += fragment.size();
        return Optional.of(bytes);
    }

    private Optional<byte[]> addToFile(TemporaryFile file, Fragment fragment, boolean isLast) throws IOException {
        file.write(fragment.offset(), ByteBuffer.wrap(fragment.bytes()));
        if (!isLast) {
            return Optional.empty();
        }
        onDisk.remove(fragment.piece());
        try (file) {
            var bytes = new byte[Math.toIntExact(fragment.size())];
            file.read(0, ByteBuffer.wrap(bytes));
            return Optional.of(bytes);
        }
    }

    @Override
    public void close() throws IOException {
        for (TemporaryFile file : onDisk.values()) {
            file.close();
        }
    }
}
