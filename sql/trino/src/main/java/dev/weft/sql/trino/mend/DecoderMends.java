package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.reader.SimpleSliceInputStream;
import io.trino.parquet.reader.decoders.ValueDecoder;
import io.trino.parquet.reader.decoders.ValueDecoders;
import io.trino.parquet.reader.flat.BinaryBuffer;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.math.BigInteger;

/** Mends the decoders of Parquet's values, for layouts that only other programs write. */
public final class DecoderMends {
    private DecoderMends() {}

    @Fault(
            is =
                    "The bounds of a short decimal that is stored in more than eight bytes are read as 0, so filters skip its rows",
            cure = "They are read whole",
            test = "`DecoderMendsTest`")
    @Mend("parquet/ParquetTypeUtils.getShortDecimalValue")
    public static long paddedDecimal(MethodHandle original, byte[] bytes) throws Throwable {
        return bytes.length > Long.BYTES ? new BigInteger(bytes).longValueExact() : (long) original.invokeExact(bytes);
    }

    /** Trino reads the values from the start of the array that holds their page, wherever in it they begin. */
    @Fault(
            is = "Short decimals in `DELTA_LENGTH_BYTE_ARRAY` are read as other numbers",
            cure = "They are read where they lie",
            test = "`DecoderMendsTest`")
    @Mend("parquet/reader/decoders/ValueDecoders.getBinaryShortDecimalDecoder")
    public static ValueDecoder<long[]> binaryDecimals(
            MethodHandle original, ValueDecoders decoders, ParquetEncoding encoding) {
        return new BinaryDecimals(decoders.getBinaryDecoder(encoding));
    }

    private record BinaryDecimals(ValueDecoder<BinaryBuffer> binaries) implements ValueDecoder<long[]> {
        @Override
        public void init(SimpleSliceInputStream page) {
            binaries.init(page);
        }

        @Override
        public void read(long[] decimals, int first, int count) {
            var buffer = new BinaryBuffer(count);
            binaries.read(buffer, 0, count);
            Slice bytes = buffer.asSlice();
            int[] starts = buffer.getOffsets();
            for (int value = 0; value < count; value++) {
                decimals[first + value] = ParquetTypeUtils.getShortDecimalValue(
                        bytes.getBytes(starts[value], starts[value + 1] - starts[value]));
            }
        }

        @Override
        public void skip(int count) {
            binaries.skip(count);
        }
    }

    /** Unless it writes to the start of an array, the decoder takes the element before for the last value that it decoded. */
    @Fault(
            is =
                    "After rows were skipped up to the end of a block of `DELTA_BINARY_PACKED`, the next are read as other numbers",
            cure = "They are decoded into an array of their own",
            test = "`DecoderMendsTest`")
    @Mend("parquet/reader/decoders/DeltaBinaryPackedDecoders$DeltaBinaryPackedDecoder.readInternal")
    public static void readDeltas(MethodHandle original, Object decoder, Object values, int first, int count)
            throws Throwable {
        if (first == 0) {
            original.invoke(decoder, values, 0, count);
        } else {
            Object own = Array.newInstance(values.getClass().getComponentType(), count);
            original.invoke(decoder, own, 0, count);
            System.arraycopy(own, 0, values, first, count);
        }
    }
}
