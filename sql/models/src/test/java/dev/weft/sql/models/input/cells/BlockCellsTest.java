package dev.weft.sql.models.input.cells;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.Arrays;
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
    void aColumnsHashesAreThoseOfItsRows() {
        assertHashesAgree(BIGINT, 5L, -7L, null, Long.MIN_VALUE);
        assertHashesAgree(INTEGER, 5L, -7L, null, 0L);
        assertHashesAgree(REAL, 0L, (long) ONE, null, (long) MINUS_ZERO, (long) ANOTHER_NAN);
        assertHashesAgree(DOUBLE, 0.0, 1.5, null, -0.0);
    }

    private static void assertHashesAgree(Type type, Object... values) {
        BlockBuilder column = type.createBlockBuilder(null, values.length);
        Arrays.stream(values).forEach(value -> TypeUtils.writeNativeValue(type, column, value));
        var cells = new BlockCells(type, column.build().getRegion(1, values.length - 1));
        long[] hashes = new long[values.length - 1];
        cells.hashes(hashes);
        assertThat(hashes)
                .isEqualTo(
                        IntStream.range(0, hashes.length).mapToLong(cells::hash).toArray());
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
