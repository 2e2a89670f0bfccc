package dev.weft.sql.trino.mend;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.aayushatharva.brotli4j.decoder.BrotliInputStream;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import org.apache.parquet.format.CompressionCodec;

/** Gives the reader of Parquet the codecs that it lacks, for loads and attached catalogs alike. */
public final class CodecMends {
    private CodecMends() {}

    /** The codec LZ4 means Hadoop's frames to some writers and a bare block to others, and nothing in a file says which. */
    @Fault(
            is = "Parquet in Brotli, or in LZ4 without Hadoop's frames, is called corrupt",
            cure = "We decompress it",
            test = "`OrdinaryParquetTest`")
    @Mend("parquet/ParquetCompressionUtils.decompress")
    public static Slice decompress(MethodHandle original, Object file, CompressionCodec codec, Slice page, int size)
            throws Throwable {
        if (page.length() > 0 && codec == CompressionCodec.LZ4_RAW) {
            return lz4(page, size);
        }
        if (page.length() > 0 && codec == CompressionCodec.BROTLI) {
            return brotli(page, size);
        }
        try {
            return (Slice) original.invoke(file, codec, page, size);
        } catch (RuntimeException e) {
            if (codec == CompressionCodec.LZ4) {
                return lz4(page, size);
            }
            throw e;
        }
    }

    private static Slice lz4(Slice page, int size) throws IOException {
        var plain = new byte[size];
        int length = new Lz4JavaDecompressor()
                .decompress(page.byteArray(), page.byteArrayOffset(), page.length(), plain, 0, size);
        return whole(plain, length == size);
    }

    private static Slice brotli(Slice page, int size) throws IOException {
        Brotli4jLoader.ensureAvailability();
        try (InputStream input = new BrotliInputStream(page.getInput())) {
            var plain = new byte[size];
            return whole(plain, input.readNBytes(plain, 0, size) == size && input.read() < 0);
        }
    }

    private static Slice whole(byte[] plain, boolean hasItsSize) throws IOException {
        if (!hasItsSize) {
            throw new IOException("a page does not have the size that its header gives");
        }
        return Slices.wrappedBuffer(plain);
    }
}
