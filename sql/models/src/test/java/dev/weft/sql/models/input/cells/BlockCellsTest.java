package dev.weft.sql.models.input.cells;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.TimeZoneKey.UTC_KEY;
import static io.trino.spi.type.TimestampType.TIMESTAMP_NANOS;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BlockCellsTest {
    private static final int ONE = 0x3F80_0000;
    private static final int MINUS_ZERO = 0x8000_0000;
    private static final int NAN = 0x7FC0_0000;
    private static final int ANOTHER_NAN = 0xFFC0_0000;

    /** Which zero a GROUP BY or a min() returns depends on which came first, and which NaN on the processor. */
    @Test
    void vectorsThatSqlHoldsEqualHashAlike() {
        assertThat(hash(MINUS_ZERO, MINUS_ZERO, MINUS_ZERO)).isEqualTo(hash(0, 0, 0));
        assertThat(hash(NAN, ONE)).isEqualTo(hash(ANOTHER_NAN, ONE));
        assertThat(hash(ONE, 0)).isNotEqualTo(hash(ONE | MINUS_ZERO, 0));
    }

    @Test
    void aColumnsHashesNumbersAndTextsAreThoseOfItsRows() {
        assertAgreement(BIGINT, 5L, -7L, null, Long.MIN_VALUE);
        assertAgreement(INTEGER, 5L, -7L, null, 0L, 16_777_217L);
        assertAgreement(REAL, 0L, (long) ONE, null, (long) MINUS_ZERO, (long) ANOTHER_NAN);
        assertAgreement(DOUBLE, 0.0, 1.5, null, -0.0);
    }

    @Test
    void hashesTellApartNeighboursThatADoubleWouldRoundTogether() {
        assertToldApart(
                DecimalType.createDecimalType(20),
                Int128.valueOf("89440000000000000000"),
                Int128.valueOf("89440000000000000001"));
        assertToldApart(DecimalType.createDecimalType(18, 17), 100_000_000_000_000_000L, 100_000_000_000_000_001L);
        assertToldApart(TIMESTAMP_NANOS, new LongTimestamp(7, 0), new LongTimestamp(7, 1000));
        assertToldApart(
                TIMESTAMP_TZ_MICROS,
                LongTimestampWithTimeZone.fromEpochMillisAndFraction(7, 0, UTC_KEY),
                LongTimestampWithTimeZone.fromEpochMillisAndFraction(7, 1_000_000, UTC_KEY));
    }

    private static void assertToldApart(Type type, Object round, Object neighbour) {
        BlockBuilder column = type.createBlockBuilder(null, 2);
        TypeUtils.writeNativeValue(type, column, round);
        TypeUtils.writeNativeValue(type, column, neighbour);
        Block coded = DictionaryBlock.create(3, column.build(), new int[] {0, 1, 1});
        var cells = new BlockCells(type, coded);
        long[] hashes = new long[3];
        cells.hashes(hashes);

        assertThat(hashes[0]).isEqualTo(ScalarForm.of(type).hash(type, coded, 0));
        assertThat(hashes[1]).isNotEqualTo(hashes[0]).isEqualTo(cells.hash(1));
    }

    private static void assertAgreement(Type type, Object... values) {
        BlockBuilder column = type.createBlockBuilder(null, values.length);
        Arrays.stream(values).forEach(value -> TypeUtils.writeNativeValue(type, column, value));
        Block plain = column.build().getRegion(1, values.length - 1);
        int[] ids = {2, 0, 1, 1, 2, 0, 2};
        for (Block block : List.of(plain, DictionaryBlock.create(ids.length, plain, ids))) {
            var cells = new BlockCells(type, block);
            int[] rows = IntStream.range(0, block.getPositionCount()).toArray();
            long[] hashes = new long[rows.length];
            cells.hashes(hashes);
            assertThat(hashes)
                    .isEqualTo(Arrays.stream(rows).mapToLong(cells::hash).toArray());
            double[] numbers = new double[rows.length];
            cells.numbers(numbers);
            assertThat(numbers)
                    .isEqualTo(
                            Arrays.stream(rows).mapToDouble(cells::numberOrNaN).toArray());
            List<String> texts = new ArrayList<>();
            cells.countTexts(rows, (text, count) -> texts.addAll(Collections.nCopies((int) count, text)));
            assertThat(texts)
                    .containsExactlyInAnyOrderElementsOf(Arrays.stream(rows)
                            .filter(row -> !cells.isNull(row))
                            .mapToObj(cells::text)
                            .toList());
        }
    }

    private static long hash(int... elements) {
        ArrayType type = new ArrayType(REAL);
        ArrayBlockBuilder vector = type.createBlockBuilder(null, 1);
        vector.buildEntry(builder -> {
            for (int bits : elements) {
                REAL.writeLong(builder, bits);
            }
        });
        return new BlockCells(type, vector.build()).hash(0);
    }
}
