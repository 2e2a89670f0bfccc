package dev.weft.sql.tables.parquet.write;

import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import io.trino.spi.Page;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** A file in memory, which counts what is read of it. */
final class StoredBytes implements DataFileReader.Bytes {
    final byte[] content;
    long bytesRead;

    StoredBytes(byte[] content) {
        this.content = content;
    }

    @Override
    public void read(FileRef file, long position, ByteBuffer into) {
        bytesRead += into.remaining();
        into.put(content, (int) position, into.remaining());
    }

    void scan(long start, long length, List<FileColumn> columns, Consumer<Page> consumer) {
        scan(start, length, new RoaringBitmap(), columns, consumer);
    }

    void scan(long start, long length, RoaringBitmap deleted, List<FileColumn> columns, Consumer<Page> consumer) {
        var file = new FileRef(new FileId(1, 1), 0, content.length, 0, false);
        try (var reader = new DataFileReader(
                this, file, deleted, start, length, columns, 0, TupleDomain.all(), MemoryContext.NO_LIMIT)) {
            for (SourcePage page = reader.getNextSourcePage(); page != null; page = reader.getNextSourcePage()) {
                consumer.accept(page.getPage());
            }
        }
    }
}
