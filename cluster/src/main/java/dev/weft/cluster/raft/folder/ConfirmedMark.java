package dev.weft.cluster.raft.folder;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.raft.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A small file that says how far the log is known to be committed. It is raised after the log was synced that far, and
 * before anyone is told of those changes. So a log that ends before the mark has been cut, and whatever is unreadable
 * beyond the mark was never confirmed by this gateway.
 */
public final class ConfirmedMark {
    private static final byte FORMAT = 1;
    private static final int BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

    private final List<Path> copies;
    private final boolean synced;
    private volatile LogPosition position;

    /** @param synced whether each rise must outlast a loss of power, as it must where there is no other gateway */
    ConfirmedMark(List<Path> copies, LogPosition position, boolean synced) throws IOException {
        this.copies = copies;
        this.position = position;
        this.synced = synced;
        for (Path copy : copies) {
            write(copy, position);
        }
    }

    static void write(Path file, LogPosition position) throws IOException {
        DurableFiles.replace(file, encode(position));
    }

    /** The result is empty if the file is damaged, or is missing, as it is in the folder of an older release. */
    static Optional<LogPosition> read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), BYTES);
        ByteBuffer fields = ByteBuffer.wrap(bytes).position(1);
        return Optional.of(new LogPosition(fields.getLong(), fields.getLong()))
                .filter(found -> Arrays.equals(bytes, encode(found)));
    }

    LogPosition position() {
        return position;
    }

    void raiseTo(LogPosition committed) throws IOException {
        for (Path copy : copies) {
            DurableFiles.overwrite(copy, encode(committed), synced);
        }
        position = committed;
    }

    private static byte[] encode(LogPosition position) {
        ByteBuffer bytes =
                ByteBuffer.allocate(BYTES).put(FORMAT).putLong(position.term()).putLong(position.index());
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) crc.getValue()).array();
    }
}
