package dev.weft.sql.trino.mend;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.reader.SimpleSliceInputStream;
import io.trino.parquet.reader.decoders.DeltaBinaryPackedDecoders.DeltaBinaryPackedLongDecoder;
import io.trino.parquet.reader.decoders.ValueDecoder;
import io.trino.parquet.reader.decoders.ValueDecoders;
import io.trino.spi.type.DecimalType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.deltalengthbytearray.DeltaLengthByteArrayValuesWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.Test;

/** Each test also shows the fault, since no agent mends Trino here. */
final class DecoderMendsTest {
    private static final HeapByteBufferAllocator HEAP = HeapByteBufferAllocator.getInstance();

    @Test
    void aShortDecimalMayTakeSixteenBytes() throws Throwable {
        byte[] padded = ByteBuffer.allocate(16).putLong(-1).putLong(-1234).array();
        MethodHandle trinos = handle(ParquetTypeUtils.class.getMethod("getShortDecimalValue", byte[].class));

        assertThat(ParquetTypeUtils.getShortDecimalValue(padded)).isZero();
        assertThat(DecoderMends.paddedDecimal(trinos, padded)).isEqualTo(-1234);
        assertThat(DecoderMends.paddedDecimal(trinos, new byte[] {1, 0})).isEqualTo(256);
    }

    @Test
    void shortDecimalsFollowTheirLengths() throws Throwable {
        long[] written = {1999, -5, 123_456_789};
        var writer = new DeltaLengthByteArrayValuesWriter(64, 1024, HEAP);
        for (long value : written) {
            writer.writeBytes(
                    Binary.fromConstantByteArray(BigInteger.valueOf(value).toByteArray()));
        }
        Slice page = pageOf(writer);
        var column = new ColumnDescriptor(
                new String[] {"price"}, Types.required(PrimitiveTypeName.BINARY).named("price"), 0, 0);
        var decoders = new ValueDecoders(new PrimitiveField(DecimalType.createDecimalType(10, 2), true, column, 0));
        ParquetEncoding encoding = ParquetEncoding.DELTA_LENGTH_BYTE_ARRAY;
        MethodHandle trinos =
                handle(ValueDecoders.class.getMethod("getBinaryShortDecimalDecoder", ParquetEncoding.class));

        assertThat(read(decoders.getBinaryShortDecimalDecoder(encoding), page, 3))
                .isNotEqualTo(written);
        assertThat(read(DecoderMends.binaryDecimals(trinos, decoders, encoding), page, 3))
                .isEqualTo(written);
    }

    @Test
    void deltasGoOnFromTheLastValueThatWasSkipped() throws Throwable {
        var writer = new DeltaBinaryPackingValuesWriterForLong(64, 1024, HEAP);
        LongStream.range(1000, 1600).forEach(writer::writeLong);
        Slice page = pageOf(writer);
        MethodHandle trinos =
                handle(DeltaBinaryPackedLongDecoder.class.getMethod("read", long[].class, int.class, int.class));
        var unmended = new long[301];
        var mended = new long[301];

        afterFirstBlock(page).read(unmended, 1, 300);
        DecoderMends.readDeltas(trinos, afterFirstBlock(page), mended, 1, 300);

        assertThat(unmended[1]).isNotEqualTo(1129);
        assertThat(mended).endsWith(LongStream.range(1129, 1429).toArray());
    }

    /** The first value stands before the blocks, which have 128 each. */
    private static ValueDecoder<long[]> afterFirstBlock(Slice page) {
        var decoder = new DeltaBinaryPackedLongDecoder();
        decoder.init(new SimpleSliceInputStream(page));
        decoder.skip(129);
        return decoder;
    }

    private static long[] read(ValueDecoder<long[]> decoder, Slice page, int count) {
        var values = new long[count];
        decoder.init(new SimpleSliceInputStream(page));
        decoder.read(values, 0, count);
        return values;
    }

    private static Slice pageOf(ValuesWriter writer) throws IOException {
        var bytes = new ByteArrayOutputStream();
        writer.getBytes().writeAllTo(bytes);
        return Slices.wrappedBuffer(bytes.toByteArray());
    }

    private static MethodHandle handle(Method method) throws IllegalAccessException {
        return MethodHandles.lookup().unreflect(method);
    }
}
