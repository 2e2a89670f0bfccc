package dev.weft.server.unload;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.sql.io.unload.Fragment;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;

/** Puts pieces together from their fragments. Every thread of a cluster may have one under way, so some may wait on disk. */
final class Pieces implements AutoCloseable {
    private record Partial(SeekableByteChannel bytes, long missing) {}

    private final Map<String, Partial> underWay = new HashMap<>();
    private long memoryLeft;

    Pieces(long memoryBytes) {
        memoryLeft = memoryBytes;
    }

    /** Returns the fragment's piece, if that is now whole. */
    Optional<byte[]> add(Fragment fragment) throws IOException {
        if (fragment.bytes().length == fragment.size()) {
            return Optional.of(fragment.bytes());
        }
        Partial before = underWay.get(fragment.piece());
        if (before == null) {
            before = new Partial(roomFor(fragment.size()), fragment.size());
        }
        var piece = new Partial(before.bytes(), before.missing() - fragment.bytes().length);
        underWay.put(fragment.piece(), piece);
        Channels.newOutputStream(piece.bytes().position(fragment.offset())).write(fragment.bytes());
        if (piece.missing() > 0) {
            return Optional.empty();
        }
        underWay.remove(fragment.piece());
        memoryLeft += fragment.size();
        try (var whole = Channels.newInputStream(piece.bytes().position(0))) {
            return Optional.of(whole.readAllBytes());
        }
    }

    boolean areAllWhole() {
        return underWay.isEmpty();
    }

    private SeekableByteChannel roomFor(long size) throws IOException {
        memoryLeft -= size;
        return memoryLeft >= 0
                ? new SeekableInMemoryByteChannel(Math.toIntExact(size))
                : Files.newByteChannel(Files.createTempFile("weft-unload-", ""), READ, WRITE, DELETE_ON_CLOSE);
    }

    @Override
    public void close() throws IOException {
        for (Partial piece : underWay.values()) {
            piece.bytes().close();
        }
    }
}
