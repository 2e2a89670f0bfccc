package dev.weft.server.unload;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.TemporaryFile;
import dev.weft.server.cli.CommandException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** The row groups of a footer that is still to be written. They wait in their encoded form, and those of a large file on disk. */
final class FooterEntries extends AbstractList<RowGroup> implements AutoCloseable {
    private static final long MEMORY_BYTES = 16 << 20;

    /** Parquet gives a footer's length in 31 bits. The rest is left for the schema. */
    private static final long BYTES_MAX = 2_000_000_000;

    private interface Entry {
        byte[] read() throws IOException;
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Supplier<TemporaryFile> disk = Suppliers.memoize(
            () -> new TemporaryFile(Path.of(System.getProperty("java.io.tmpdir"), "weft-unload-" + UUID.randomUUID())));
    private long bytes;

    void append(RowGroup group) throws IOException {
        var encoded = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, List.of(), group.getNum_rows(), List.of(group)), encoded);
        byte[] entry = encoded.toByteArray();
        bytes += entry.length;
        if (bytes > BYTES_MAX) {
            throw new CommandException(
                    "these rows and columns are too many for one Parquet file; unload them in parts");
        }
        entries.add(bytes <= MEMORY_BYTES ? () -> entry : onDisk(entry));
    }

    private Entry onDisk(byte[] entry) throws IOException {
        long start = disk.get().size();
        int length = entry.length;
        disk.get().write(start, ByteBuffer.wrap(entry));
        return () -> {
            var read = new byte[length];
            disk.get().read(start, ByteBuffer.wrap(read));
            return read;
        };
    }

    @Override
    public RowGroup get(int index) {
        try {
            FileMetaData wrapper = Util.readFileMetaData(
                    new ByteArrayInputStream(entries.get(index).read()));
            return Objects.requireNonNull(wrapper.getRow_groups()).getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public int size() {
        return entries.size();
    }

    @Override
    public void close() {
        if (bytes > MEMORY_BYTES) {
            disk.get().close();
        }
    }
}
