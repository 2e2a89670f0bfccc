package dev.weft.sql.trino;

import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.airlift.slice.Slice;
import io.airlift.units.DataSize;
import io.trino.execution.buffer.CompressionCodec;
import io.trino.execution.buffer.PageDeserializer;
import io.trino.execution.buffer.PageSerializer;
import io.trino.execution.buffer.PagesSerdeFactory;
import io.trino.execution.buffer.PagesSerdes;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.VarbinaryType;
import io.trino.spiller.SingleStreamSpiller;
import io.trino.spiller.SingleStreamSpillerFactory;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Makes sure that a query's spilled pages come back as they were. Trino's files have no checksums, and are never synced.
 * Each page goes to such a file as one binary value, whose checksum stays in memory.
 */
final class CheckedSpiller implements SingleStreamSpiller {
    private static final int READING_THREADS = 4;

    private final SingleStreamSpiller file;
    private final PagesSerdeFactory serde;
    private final Executor reading;
    private final Queue<Long> checksums = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytesInMemory = new AtomicLong();

    private CheckedSpiller(SingleStreamSpiller file, PagesSerdeFactory serde, Executor reading) {
        this.file = file;
        this.serde = serde;
        this.reading = reading;
    }

    static SingleStreamSpillerFactory around(SingleStreamSpillerFactory files, BlockEncodingSerde blocks) {
        PagesSerdeFactory serde = PagesSerdes.createSpillingPagesSerdeFactory(blocks, CompressionCodec.NONE);
        Executor reading = Executors.newFixedThreadPool(
                READING_THREADS,
                Thread.ofPlatform().daemon().name("spill-reader").factory());
        return (_, context, memory, parallel) -> new CheckedSpiller(
                files.create(List.of(VarbinaryType.VARBINARY), context, memory, parallel), serde, reading);
    }

    @Override
    public ListenableFuture<DataSize> spill(Iterator<Page> pages) {
        PageSerializer serializer = serde.createSerializer(Optional.empty());
        return file.spill(Iterators.transform(pages, page -> {
            bytesInMemory.addAndGet(page.getSizeInBytes());
            Slice bytes = serializer.serialize(page);
            checksums.add(checksumOf(bytes));
            return new Page(new VariableWidthBlock(1, bytes, new int[] {0, bytes.length()}, Optional.empty()));
        }));
    }

    @Override
    public Iterator<Page> getSpilledPages() {
        Iterator<Page> stored = file.getSpilledPages();
        PageDeserializer deserializer = serde.createDeserializer(Optional.empty());
        return new AbstractIterator<>() {
            @Override
            protected Page computeNext() {
                if (checksums.isEmpty() && !stored.hasNext()) {
                    return endOfData();
                }
                return deserializer.deserialize(nextChecked(stored));
            }
        };
    }

    private Slice nextChecked(Iterator<Page> stored) {
        Slice bytes;
        try {
            bytes = VarbinaryType.VARBINARY.getSlice(stored.next().getBlock(0), 0);
        } catch (RuntimeException e) {
            throw damaged(e);
        }
        if (!Long.valueOf(checksumOf(bytes)).equals(checksums.poll())) {
            throw damaged(null);
        }
        return bytes;
    }

    /** Reads page by page, so that the pages are never all in memory in both their forms. */
    @Override
    public ListenableFuture<List<Page>> getAllSpilledPages() {
        Iterator<Page> pages = getSpilledPages();
        return Futures.submit(() -> ImmutableList.copyOf(pages), reading);
    }

    @Override
    public long getSpilledPagesInMemorySize() {
        return bytesInMemory.get();
    }

    private static long checksumOf(Slice bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.toByteBuffer());
        return checksum.getValue();
    }

    private static TrinoException damaged(Throwable cause) {
        String message = "What the query had spilled to a node's disk came back damaged";
        return new TrinoException(GENERIC_INTERNAL_ERROR, message, new IOException(message, cause));
    }

    @Override
    public void close() {
        file.close();
    }
}
