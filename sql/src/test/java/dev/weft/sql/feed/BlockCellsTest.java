package dev.weft.sql.feed;

import static io.trino.spi.type.RealType.REAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.type.ArrayType;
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
