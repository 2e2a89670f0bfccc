package dev.weft.sql.trino.mend;

import com.google.common.math.LongMath;
import io.trino.spi.block.Block;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.predicate.Domain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A bit for the hash of each of a join's keys. It passes all those keys, and at most one in 64 of the others, which the join then drops. */
final class KeyBits {
    private static final Set<Type> TYPES = Set.of(BigintType.BIGINT, IntegerType.INTEGER, DateType.DATE);

    /** Two to the 64th over the golden ratio, which spreads neighbouring numbers most evenly. */
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final long[] words;
    private final int shift;

    private KeyBits(List<Object> keys) {
        words = new long[(int) LongMath.ceilingPowerOfTwo(keys.size())];
        shift = Long.numberOfLeadingZeros((long) words.length * Long.SIZE - 1);
        for (Object key : keys) {
            long bit = bitOf((Long) key);
            words[(int) (bit >>> 6)] |= 1L << bit;
        }
    }

    /** It is empty unless the keys are listed whole numbers, without NULL. */
    static Optional<KeyBits> of(Domain keys) {
        return TYPES.contains(keys.getType())
                        && !keys.isNullAllowed()
                        && keys.getValues().isDiscreteSet()
                ? Optional.of(new KeyBits(keys.getValues().getDiscreteSet()))
                : Optional.empty();
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns their number. A NULL may or may not pass. */
    int keep(Block column, int[] rows, int count) {
        ValueBlock values = column.getUnderlyingValueBlock();
        int kept = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int position = column instanceof ValueBlock ? row : column.getUnderlyingValuePosition(row);
            long bit = bitOf(
                    values instanceof LongArrayBlock longs
                            ? longs.getLong(position)
                            : ((IntArrayBlock) values).getInt(position));
            rows[kept] = row;
            kept += (int) (words[(int) (bit >>> 6)] >>> bit) & 1;
        }
        return kept;
    }

    private long bitOf(long key) {
        return (key * SPREAD) >>> shift;
    }
}
