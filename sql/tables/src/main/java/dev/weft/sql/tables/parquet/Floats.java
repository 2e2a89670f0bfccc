package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.RealType.REAL;

import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.IntArrayBlock;

/** Shows the rows of an {@code ARRAY(REAL)} block as ranges of an array, one at a time, and mostly without copying. */
public final class Floats {
    private final Block vectors;
    private final ArrayBlock arrays;
    private final Block elements;
    /** The block of elements, if they lie in one array with no NULL among them, and otherwise null. */
    private final IntArrayBlock plain;

    private int[] bits;
    private int first;
    private int length;

    public Floats(Block vectors) {
        this.vectors = vectors;
        arrays = (ArrayBlock) vectors.getUnderlyingValueBlock();
        elements = arrays.getRawElementBlock();
        plain = elements instanceof IntArrayBlock ints && !ints.hasNull() ? ints : null;
        bits = plain == null ? new int[0] : plain.getRawValues();
    }

    /** Moves to a row, and returns false if that row is NULL. */
    public boolean moveTo(int row) {
        if (vectors.isNull(row)) {
            return false;
        }
        int position = arrays.getOffsetBase() + vectors.getUnderlyingValuePosition(row);
        first = arrays.getRawOffsets()[position];
        length = arrays.getRawOffsets()[position + 1] - first;
        if (plain == null) {
            bits = bits.length < length ? new int[length] : bits;
            for (int element = 0; element < length; element++) {
                bits[element] = (int) (isNull(element) ? VectorHash.OF_NULL : REAL.getLong(elements, first + element));
            }
        }
        return true;
    }

    /**
     * The array that holds the current row's elements. A NULL element has the bits that {@link VectorHash} takes for
     * it.
     */
    public int[] bits() {
        return bits;
    }

    public int start() {
        return plain == null ? 0 : plain.getRawValuesOffset() + first;
    }

    public int length() {
        return length;
    }

    public boolean mayHaveNull() {
        return plain == null;
    }

    public boolean isNull(int element) {
        return elements.isNull(first + element);
    }
}
