package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.ParquetReaderUtils;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.reader.SimpleSliceInputStream;
import io.trino.parquet.reader.decoders.ValueDecoder;
import io.trino.parquet.reader.decoders.ValueDecoders;
import io.trino.parquet.reader.flat.BinaryBuffer;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.math.BigInteger;

/** Mends the decoders of Parquet's values, for layouts that Trino's own writer does not make. */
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

    /** Parquet's deltas have 32 bits, and Trino decodes them in the 16 or 8 of the column's type. */
    @Fault(
            is = "A `smallint` or `tinyint` in `DELTA_BINARY_PACKED` cannot be read after a jump of half its range",
            cure = "It is decoded as an `integer`, and then narrowed with a check",
            test = "`StoredTypesTest`")
    @Mend("parquet/reader/decoders/ValueDecoders.getInt32ToShortDecoder")
    public static Object shorts(MethodHandle original, ValueDecoders decoders, ParquetEncoding encoding)
            throws Throwable {
        return encoding == ParquetEncoding.DELTA_BINARY_PACKED
                ? new Narrowed<short[]>(decoders.getInt32Decoder(encoding), (ints, shorts, first, count) -> {
                    for (int index = 0; index < count; index++) {
                        shorts[first + index] = ParquetReaderUtils.toShortExact(ints[index]);
                    }
                })
                : original.invoke(decoders, encoding);
    }

    @Fault.SameAs("DecoderMends.shorts")
    @Mend("parquet/reader/decoders/ValueDecoders.getInt32ToByteDecoder")
    public static Object bytes(MethodHandle original, ValueDecoders decoders, ParquetEncoding encoding)
            throws Throwable {
        return encoding == ParquetEncoding.DELTA_BINARY_PACKED
                ? new Narrowed<byte[]>(decoders.getInt32Decoder(encoding), (ints, bytes, first, count) -> {
                    for (int index = 0; index < count; index++) {
                        bytes[first + index] = ParquetReaderUtils.toByteExact(ints[index]);
                    }
                })
                : original.invoke(decoders, encoding);
    }

    private interface Narrowing<T> {
        void copy(int[] ints, T values, int first, int count);
    }

    private static final class Narrowed<T> implements ValueDecoder<T> {
        private final ValueDecoder<int[]> wide;
        private final Narrowing<T> narrowing;
        private int[] ints = new int[0];

        Narrowed(ValueDecoder<int[]> wide, Narrowing<T> narrowing) {
            this.wide = wide;
            this.narrowing = narrowing;
        }

        @Override
        public void init(SimpleSliceInputStream page) {
            wide.init(page);
        }

        @Override
        public void read(T values, int first, int count) {
            ints = ints.length < count ? new int[count] : ints;
            wide.read(ints, 0, count);
            narrowing.copy(ints, values, first, count);
        }

        @Override
        public void skip(int count) {
            wide.skip(count);
        }
    }
}
