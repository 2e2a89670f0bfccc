package dev.weft.sql.trino.reuse;

import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Serialized pages that are written once and can be read any number of times, which Trino's spills cannot. The first few stay in memory.
 * The file is no channel, because the interrupt that cancels one reader would close that for all.
 */
final class PageSpool implements AutoCloseable {
    static final int MEMORY_BYTES = 256 << 10;

    private record Extent(long offset, int length, long checksum) {}

    private final Path folder;
    private final LongConsumer diskSpace;
    private final List<Slice> first = new ArrayList<>();
    private final List<Extent> rest = new ArrayList<>();
    private long bytesInMemory;
    private long bytesOnDisk;
    private @Nullable RandomAccessFile file;

    /** @param diskSpace told of the bytes that are about to be written, which it may refuse, and with a minus of those that are freed */
    PageSpool(Path folder, LongConsumer diskSpace) {
        this.folder = folder;
        this.diskSpace = diskSpace;
    }

    synchronized void add(Slice page) {
        if (rest.isEmpty() && bytesInMemory + page.length() <= MEMORY_BYTES) {
            first.add(page.copy());
            bytesInMemory += page.length();
            return;
        }
        diskSpace.accept(page.length());
        var extent = new Extent(bytesOnDisk, page.length(), checksumOf(page));
        bytesOnDisk += page.length();
        try {
            at(extent).write(page.byteArray(), page.byteArrayOffset(), page.length());
        } catch (IOException e) {
            throw diskFailed(e);
        }
        rest.add(extent);
    }

    synchronized int pageCount() {
        return first.size() + rest.size();
    }

    synchronized Slice page(int index) {
        if (index < first.size()) {
            return first.get(index);
        }
        Extent extent = rest.get(index - first.size());
        Slice page = Slices.allocate(extent.length());
        try {
            at(extent).readFully(page.byteArray());
        } catch (IOException e) {
            throw diskFailed(e);
        }
        if (checksumOf(page) != extent.checksum()) {
            throw diskFailed(new IOException("they came back damaged"));
        }
        return page;
    }

    private RandomAccessFile at(Extent extent) throws IOException {
        if (file == null) {
            // Without a name, the file cannot outlast the process.
            Path path = Files.createTempFile(folder, "shared", ".bin");
            try {
                file = new RandomAccessFile(path.toFile(), "rw");
            } finally {
                Files.delete(path);
            }
        }
        file.seek(extent.offset());
        return file;
    }

    private static long checksumOf(Slice page) {
        CRC32C checksum = new CRC32C();
        checksum.update(page.toByteBuffer());
        return checksum.getValue();
    }

    private static TrinoException diskFailed(IOException cause) {
        return new TrinoException(
                GENERIC_INTERNAL_ERROR,
                "The gateway's disk could not keep the rows of a WITH query or view that is used twice: "
                        + cause.getMessage(),
                cause);
    }

    @Override
    public synchronized void close() {
        diskSpace.accept(-bytesOnDisk);
        bytesOnDisk = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException _) {
            // Nobody will read it.
        }
    }
}
