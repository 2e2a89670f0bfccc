package dev.weft.sql.lake.iceberg;

import com.google.common.base.Throwables;
import com.google.common.io.Closeables;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.io.DatumReader;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Reads a file of Avro, and fails if that ends before its length, or within a block. Avro's own reader takes either for its end. */
final class WholeAvroReader<D> extends DataFileReader<D> {
    private final Input input;
    private final long endOfHeader;
    private long recordsRead;
    private boolean hasEnded;

    /** @param length as the table records it, and otherwise as the store gives it */
    private record Input(InputFile file, long length, SeekableInputStream bytes) implements SeekableInput {
        @Override
        public void seek(long position) throws IOException {
            bytes.seek(position);
        }

        @Override
        public long tell() throws IOException {
            return bytes.getPos();
        }

        @Override
        public int read(byte[] into, int offset, int count) throws IOException {
            return bytes.read(into, offset, count);
        }

        @Override
        public void close() throws IOException {
            bytes.close();
        }

        byte[] markerBefore(long position) throws IOException {
            var marker = new byte[DataFileConstants.SYNC_SIZE];
            bytes.seek(position - marker.length);
            IOUtil.readFully(bytes, marker, 0, marker.length);
            return marker;
        }
    }

    private WholeAvroReader(Input input, DatumReader<D> records) throws IOException {
        super(input, records);
        this.input = input;
        endOfHeader = previousSync();
    }

    static <D> WholeAvroReader<D> open(InputFile file, DatumReader<D> records) {
        var input = new Input(file, file.getLength(), file.newStream());
        try {
            return new WholeAvroReader<>(input, records);
        } catch (IOException e) {
            Closeables.closeQuietly(input.bytes());
            throw Throwables.getRootCause(e) instanceof EOFException
                    ? shortened(file.location())
                    : new UncheckedIOException("Cannot read " + file.location(), e);
        }
    }

    @Override
    public boolean hasNext() {
        if (!hasEnded && !super.hasNext()) {
            if (previousSync() < input.length() && !hasReadAllEntries() && !endsWithEmptyBlock()) {
                throw shortened(input.file().location());
            }
            hasEnded = true;
        }
        if (!hasEnded && getBlockCount() == 0) {
            // The file ends between the first block's count and its length.
            throw shortened(input.file().location());
        }
        return !hasEnded;
    }

    @Override
    public D next(D reuse) throws IOException {
        D record = super.next(reuse);
        recordsRead++;
        return record;
    }

    private boolean hasReadAllEntries() {
        return input.file() instanceof CountedManifest manifest && manifest.entries() == recordsRead;
    }

    /** The reader does not count a block without records as finished. Every block ends with the marker that ends the header. */
    private boolean endsWithEmptyBlock() {
        try {
            return getBlockCount() == 0
                    && input.tell() >= input.length()
                    && Arrays.equals(input.markerBefore(endOfHeader), input.markerBefore(input.length()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + input.file().location(), e);
        }
    }

    static TrinoException shortened(String file) {
        return new TrinoException(StandardErrorCode.NOT_SUPPORTED, file + " lacks its end; put a sound copy back");
    }
}
