package dev.weft.sql.trino.mend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

final class CodecMendsTest {
    @Test
    void lz4IsReadWithAndWithoutHadoopsFrame() throws Throwable {
        byte[] plain = "weft and warp ".repeat(100).getBytes(UTF_8);
        var block = new byte[2 * plain.length];
        int length = new Lz4JavaCompressor().compress(plain, 0, plain.length, block, 0, block.length);
        byte[] framed = ByteBuffer.allocate(2 * Integer.BYTES + length)
                .putInt(plain.length)
                .putInt(length)
                .put(block, 0, length)
                .array();
        MethodHandle trinos = MethodHandles.lookup()
                .unreflect(ParquetCompressionUtils.class.getMethod(
                        "decompress", ParquetDataSourceId.class, CompressionCodec.class, Slice.class, int.class));

        for (Slice page : List.of(Slices.wrappedBuffer(framed), Slices.wrappedBuffer(block, 0, length))) {
            assertThat(CodecMends.decompress(
                                    trinos, new ParquetDataSourceId("f"), CompressionCodec.LZ4, page, plain.length)
                            .getBytes())
                    .isEqualTo(plain);
        }
    }
}
