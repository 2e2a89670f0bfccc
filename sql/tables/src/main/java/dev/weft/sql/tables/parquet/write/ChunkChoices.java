package dev.weft.sql.tables.parquet.write;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.trino.parquet.writer.valuewriter.ValuesWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * Chooses the encoding and the codec of each column chunk of a table's file, from its first page. Trino's writer has no place for that, so
 * the engine's {@code WriterMends} ask here. Files that are written for other programs keep Trino's choices, which every reader knows.
 */
public enum ChunkChoices {
    FOR_SCANS,
    /** A lookup unpacks a page and a dictionary of each column for one row, so these stay with the faster codec. */
    FOR_LOOKUPS;

    /** Bound while a table's file is encoded. */
    public static final ScopedValue<ChunkChoices> CURRENT = ScopedValue.newInstance();

    private static final int SAMPLE_BYTES_MIN = 4 << 10;
    private static final int SAMPLE_BYTES_MAX = 32 << 10;

    /** Zstandard is slower than Snappy, so it must save a quarter of Snappy's bytes, and a twentieth of the page's. */
    private static final double SHARE_OF_SNAPPY_MAX = 0.75;

    private static final double SAVED_SHARE_MIN = 0.05;

    /** @param usual Trino's writer, which tries a dictionary and falls back on plain values */
    public ValuesWriter values(ColumnDescriptor column, ValuesWriter usual) {
        return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
            case INT32 -> new IntegerChunk(Integer.BYTES, usual);
            case INT64 -> new IntegerChunk(Long.BYTES, usual);
            default -> usual;
        };
    }

    public boolean prefersZstd(BytesInput firstPage) throws IOException {
        if (this == FOR_LOOKUPS || firstPage.size() < SAMPLE_BYTES_MIN) {
            return false;
        }
        var sample = new Tail(firstPage.size() - SAMPLE_BYTES_MAX);
        firstPage.writeAllTo(sample);
        byte[] bytes = sample.toByteArray();
        int snappy = sampled(SnappyCompressor.create(), bytes);
        int zstd = sampled(ZstdCompressor.create(), bytes);
        return zstd <= SHARE_OF_SNAPPY_MAX * snappy && snappy - zstd >= SAVED_SHARE_MIN * bytes.length;
    }

    private static int sampled(Compressor compressor, byte[] sample) {
        var packed = new byte[compressor.maxCompressedLength(sample.length)];
        return compressor.compress(sample, 0, sample.length, packed, 0, packed.length);
    }

    /** Keeps a page's end, since its start has the marks of NULLs. A page is as large as its widest value. */
    private static final class Tail extends OutputStream {
        private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
        private long toSkip;

        Tail(long toSkip) {
            this.toSkip = toSkip;
        }

        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            int skipped = Math.clamp(toSkip, 0, length);
            toSkip -= skipped;
            kept.write(bytes, offset + skipped, length - skipped);
        }

        byte[] toByteArray() {
            return kept.toByteArray();
        }
    }
}
