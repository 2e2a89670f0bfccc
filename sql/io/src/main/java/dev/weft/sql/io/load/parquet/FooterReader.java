package dev.weft.sql.io.load.parquet;

import com.google.common.collect.Lists;
import dev.weft.sql.io.load.parquet.FooterIndex.Part;
import dev.weft.sql.io.load.parquet.ForeignParquet.Extent;
import io.airlift.slice.Slices;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads a footer a part at a time, so that its memory does not grow with the number of row groups. */
final class FooterReader {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int ROW_GROUPS_FIELD = 4;

    /** What a gateway holds for each row group of a load. */
    private static final int BYTES_FOR_A_GROUP = 1 << 10;

    private final SizeInspection file;
    private final long end;
    private long windowStart;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long position;

    FooterReader(SizeInspection file, Extent readable) {
        this.file = file;
        position = readable.start();
        end = readable.end();
    }

    /** Walks over the whole footer, and checks each size that it claims. */
    FooterIndex index() throws IOException {
        long start = position;
        long objectBytes = 0;
        Optional<Part> before = Optional.empty();
        List<Part> groups = List.of();
        long field = 0;
        for (int header = nextByte(); header != ThriftSkipper.STOP; header = nextByte()) {
            int type = header & 15;
            field = header >> 4 == 0 ? pass(ThriftSkipper::varint) >> 1 : field + (header >> 4);
            if (field == ROW_GROUPS_FIELD && type == ThriftSkipper.LIST) {
                SizeInspection.require(before.isEmpty(), "its footer has two lists of row groups");
                before = Optional.of(new Part(new Extent(start, position), objectBytes));
                groups = passGroups();
                start = position;
                objectBytes = 0;
            } else {
                objectBytes += pass(bytes -> ThriftSkipper.skipField(bytes, type, 1));
            }
        }
        return new FooterIndex(
                before.orElseThrow(() -> SizeInspection.damaged("its footer has no list of row groups")),
                groups,
                new Part(new Extent(start, position), objectBytes));
    }

    /** Parses all but the row groups. Each of those is parsed when it is asked for, and is not kept. */
    FileMetaData parse(FooterIndex index) throws IOException {
        var noGroups = new ByteArrayInputStream(new byte[] {ThriftSkipper.STRUCT});
        FileMetaData footer = Util.readFileMetaData(new SequenceInputStream(
                Collections.enumeration(List.of(open(index.before()), noGroups, open(index.after())))));
        SizeInspection.checkIsReadable(footer);
        return footer.setRow_groups(Lists.transform(index.groups(), this::parseGroup));
    }

    private RowGroup parseGroup(Part entry) {
        try {
            ByteBuffer bytes = from(entry.extent().start(), entry.extent().length());
            var group = new RowGroup();
            group.read(new TCompactProtocol(new TIOStreamTransport(stream(bytes, entry))));
            return group;
        } catch (TException e) {
            throw new UncheckedIOException(new IOException(e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream open(Part part) throws IOException {
        long start = part.extent().start();
        int length = Math.toIntExact(part.extent().length());
        return stream(isInWindow(start, length) ? from(start, length) : file.read(start, length), part);
    }

    private static InputStream stream(ByteBuffer bytes, Part part) {
        return Slices.wrappedHeapBuffer(
                        bytes.limit(Math.toIntExact(part.extent().length())))
                .getInput();
    }

    private List<Part> passGroups() throws IOException {
        int header = nextByte();
        long count = pass(bytes -> ThriftSkipper.listLength(bytes, header));
        SizeInspection.require(count >= 0 && count <= end - position, "its footer is cut short");
        ParquetLimits.requireFit(count * BYTES_FOR_A_GROUP, ParquetLimits.FILE_BYTES, TooLargeException.FOOTER);
        List<Part> groups = new ArrayList<>();
        while (groups.size() < count) {
            long start = position;
            long objectBytes = pass(ThriftSkipper::skipStruct);
            groups.add(new Part(new Extent(start, position), objectBytes));
        }
        return groups;
    }

    private int nextByte() throws IOException {
        return (int) pass(bytes -> Byte.toUnsignedLong(bytes.get()));
    }

    /** Moves past whatever a step reads, whose length only the step can find. */
    private long pass(ToLongFunction<ByteBuffer> step) throws IOException {
        for (long wanted = 1; ; wanted = Math.max(WINDOW_BYTES, 2 * wanted)) {
            long length = Math.min(wanted, end - position);
            ParquetLimits.requireFit(length, ParquetLimits.FILE_BYTES, TooLargeException.FOOTER);
            try {
                return length <= WINDOW_BYTES
                        ? passWithin(length, step)
                        : ParquetLimits.BRIEF.holding(length, () -> passWithin(length, step));
            } catch (BufferUnderflowException _) {
                SizeInspection.require(length < end - position, "its footer is cut short");
            }
        }
    }

    private long passWithin(long length, ToLongFunction<ByteBuffer> step) throws IOException {
        ByteBuffer bytes = from(position, length);
        long result = step.applyAsLong(bytes);
        position += bytes.position();
        return result;
    }

    /** At least so many bytes. It reads ahead, since each read may be a request to a bucket. */
    private ByteBuffer from(long start, long length) throws IOException {
        if (length > WINDOW_BYTES) {
            return file.read(start, Math.toIntExact(length));
        }
        if (!isInWindow(start, length)) {
            window = file.read(start, (int) Math.min(WINDOW_BYTES, end - start));
            windowStart = start;
        }
        return window.position((int) (start - windowStart)).slice();
    }

    private boolean isInWindow(long start, long length) {
        return start >= windowStart && start + length <= windowStart + window.limit();
    }
}
