package dev.weft.sql.models.input.cells;

import dev.weft.sql.tables.parquet.VectorHash;
import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.RowHashes;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.SqlMap;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.FixedWidthType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ObjLongConsumer;

/** Shows one of Trino's blocks to the encoding, without copying it. */
final class BlockCells implements Cells {
    private final Type type;
    private final Block block;
    private final boolean mayHaveNull;

    /** The type of the values themselves, of an array's elements, or of a map's keys. */
    private final Type scalar;

    private final ScalarForm form;

    /** The elements of an array of REAL that has no NULL among them: the bulk of most large sources. */
    private final IntArrayBlock reals;

    BlockCells(Type type, Block block) {
        this.type = type;
        this.block = block;
        mayHaveNull = block.mayHaveNull();
        scalar = switch (type) {
            case ArrayType array -> array.getElementType();
            case MapType map -> map.getKeyType();
            default -> type;
        };
        form = ScalarForm.of(scalar);
        reals = form == ScalarForm.SINGLE
                        && block.getUnderlyingValueBlock() instanceof ArrayBlock arrays
                        && arrays.getRawElementBlock() instanceof IntArrayBlock elements
                        && !elements.hasNull()
                ? elements
                : null;
    }

    @Override
    public boolean isNull(int row) {
        return mayHaveNull && block.isNull(row);
    }

    @Override
    public double number(int row) {
        return form.number(type, block, row);
    }

    @Override
    public String text(int row) {
        return form.text(type, block, row);
    }

    @Override
    public int length(int row) {
        return offset(row, 1) - offset(row, 0);
    }

    @Override
    public long heapBytes(int row) {
        if (hasFixedSize() || block.isNull(row)) {
            return 0;
        }
        int elements = switch (type) {
            case ArrayType _ -> length(row);
            case MapType map -> map.getObject(block, row).getSize();
            default -> 0;
        };
        return EncodingMemory.bytesFor(
                block.getUnderlyingValueBlock().getRegionSizeInBytes(block.getUnderlyingValuePosition(row), 1),
                elements);
    }

    /** No row has more {@link #heapBytes} than this, which is found without a look at the rows. An element takes at least a byte. */
    long heapBytesBound() {
        long bytes = hasFixedSize() ? 0 : block.getUnderlyingValueBlock().getSizeInBytes();
        return EncodingMemory.bytesFor(bytes, type instanceof ArrayType || type instanceof MapType ? bytes : 0);
    }

    private boolean hasFixedSize() {
        return type instanceof FixedWidthType;
    }

    @Override
    public void vector(int row, double[] into) {
        int start = offset(row, 0);
        if (reals != null) {
            int[] bits = reals.getRawValues();
            start += reals.getRawValuesOffset();
            for (int element = 0; element < into.length; element++) {
                into[element] = Float.intBitsToFloat(bits[start + element]);
            }
            return;
        }
        Block elements = arrays().getRawElementBlock();
        for (int element = 0; element < into.length; element++) {
            into[element] =
                    elements.isNull(start + element) ? Double.NaN : form.number(scalar, elements, start + element);
        }
    }

    @Override
    public void terms(int row, ObjDoubleConsumer<String> consumer) {
        forEachTerm(row, (terms, term, weight) -> consumer.accept(form.text(scalar, terms, term), weight));
    }

    @Override
    public void termIds(int row, TermIds consumer) {
        forEachTerm(row, (terms, term, weight) -> consumer.accept(form.hash(scalar, terms, term), weight));
    }

    private interface TermVisitor {
        void visit(Block terms, int term, double weight);
    }

    private void forEachTerm(int row, TermVisitor visitor) {
        if (type instanceof MapType mapType) {
            SqlMap map = mapType.getObject(block, row);
            Type weightType = mapType.getValueType();
            Block weights = map.getRawValueBlock();
            for (int entry = map.getRawOffset(); entry < map.getRawOffset() + map.getSize(); entry++) {
                double weight = weights.isNull(entry)
                        ? Double.NaN
                        : ScalarForm.of(weightType).number(weightType, weights, entry);
                if (Double.isFinite(weight)) {
                    visitor.visit(map.getRawKeyBlock(), entry, weight);
                }
            }
            return;
        }
        Block terms = arrays().getRawElementBlock();
        for (int term = offset(row, 0); term < offset(row, 1); term++) {
            if (!terms.isNull(term)) {
                visitor.visit(terms, term, 1);
            }
        }
    }

    @Override
    public long hash(int row) {
        if (block.isNull(row)) {
            return VectorHash.OF_NULL;
        }
        if (type == scalar) {
            return form.exactHash(type, block, row);
        }
        return type instanceof MapType || form == ScalarForm.TEXT ? bagHash(row) : vectorHash(row);
    }

    @Override
    public void hashes(long[] into) {
        switch (block) {
            case DictionaryBlock coded
            when isWorthDecodingFirst(coded) -> {
                long[] hashes = new long[coded.getDictionary().getPositionCount()];
                new BlockCells(type, coded.getDictionary()).hashes(hashes);
                Arrays.setAll(into, row -> hashes[coded.getId(row)]);
                return;
            }
            case LongArrayBlock longs
            when form == ScalarForm.FLOATING -> {
                long[] values = longs.getRawValues();
                int offset = longs.getRawValuesOffset();
                for (int row = 0; row < into.length; row++) {
                    into[row] = ScalarForm.hash(Double.longBitsToDouble(values[offset + row]));
                }
            }
            case LongArrayBlock longs
            when form == ScalarForm.INTEGRAL ->
                System.arraycopy(longs.getRawValues(), longs.getRawValuesOffset(), into, 0, into.length);
            case IntArrayBlock ints
            when form == ScalarForm.INTEGRAL || form == ScalarForm.SINGLE -> {
                int[] values = ints.getRawValues();
                int offset = ints.getRawValuesOffset();
                for (int row = 0; row < into.length; row++) {
                    int value = values[offset + row];
                    into[row] = form == ScalarForm.INTEGRAL ? value : ScalarForm.hash(Float.intBitsToFloat(value));
                }
            }
            default -> {
                Cells.super.hashes(into);
                return;
            }
        }
        if (block.mayHaveNull()) {
            for (int row = 0; row < into.length; row++) {
                into[row] = block.isNull(row) ? VectorHash.OF_NULL : into[row];
            }
        }
    }

    @Override
    public void numbers(double[] into) {
        switch (block) {
            case LongArrayBlock longs
            when form == ScalarForm.INTEGRAL || form == ScalarForm.FLOATING -> {
                long[] values = longs.getRawValues();
                int offset = longs.getRawValuesOffset();
                for (int row = 0; row < into.length; row++) {
                    long value = values[offset + row];
                    into[row] = form == ScalarForm.INTEGRAL ? value : Double.longBitsToDouble(value);
                }
            }
            case IntArrayBlock ints
            when form == ScalarForm.INTEGRAL || form == ScalarForm.SINGLE -> {
                int[] values = ints.getRawValues();
                int offset = ints.getRawValuesOffset();
                for (int row = 0; row < into.length; row++) {
                    int value = values[offset + row];
                    into[row] = form == ScalarForm.INTEGRAL ? (double) value : Float.intBitsToFloat(value);
                }
            }
            default -> {
                Cells.super.numbers(into);
                return;
            }
        }
        if (block.mayHaveNull()) {
            for (int row = 0; row < into.length; row++) {
                into[row] = block.isNull(row) ? Double.NaN : into[row];
            }
        }
    }

    @Override
    public void numbers(int[] rows, double[] into) {
        if (form != ScalarForm.FLOATING || !(block instanceof LongArrayBlock doubles) || doubles.mayHaveNull()) {
            Cells.super.numbers(rows, into);
            return;
        }
        long[] bits = doubles.getRawValues();
        int offset = doubles.getRawValuesOffset();
        for (int index = 0; index < rows.length; index++) {
            into[index] = Double.longBitsToDouble(bits[offset + rows[index]]);
        }
    }

    @Override
    public void countTexts(int[] rows, ObjLongConsumer<String> consumer) {
        if (!(block instanceof DictionaryBlock coded && isWorthDecodingFirst(coded))) {
            Cells.super.countTexts(rows, consumer);
            return;
        }
        Block texts = coded.getDictionary();
        int[] counts = new int[texts.getPositionCount()];
        for (int row : rows) {
            counts[coded.getId(row)]++;
        }
        for (int text = 0; text < counts.length; text++) {
            if (counts[text] > 0 && !texts.isNull(text)) {
                consumer.accept(form.text(type, texts, text), counts[text]);
            }
        }
    }

    @Override
    public boolean mayHaveNull() {
        return block.mayHaveNull();
    }

    /**
     * Whether to decode the whole dictionary and then look rows up in it. After a filter or a join, it may be larger
     * than the page that refers to it.
     */
    private static boolean isWorthDecodingFirst(DictionaryBlock coded) {
        return coded.getDictionary().getPositionCount() <= coded.getPositionCount();
    }

    /** Hashes a bag as the sum of its terms' hashes, because their order means nothing. */
    private long bagHash(int row) {
        long[] sum = {0};
        terms(
                row,
                (term, weight) -> sum[0] += RowHashes.combine(
                        XxHash64.hash(Slices.utf8Slice(term)), Double.doubleToLongBits(weight + 0.0)));
        return sum[0];
    }

    private long vectorHash(int row) {
        int length = length(row);
        return reals != null
                ? VectorHash.of(reals.getRawValues(), offset(row, 0) + reals.getRawValuesOffset(), length, true)
                : VectorHash.of(floatBits(row, length), 0, length, form == ScalarForm.SINGLE);
    }

    private int[] floatBits(int row, int length) {
        Block elements = arrays().getRawElementBlock();
        int start = offset(row, 0);
        int[] bits = new int[length];
        for (int element = 0; element < length; element++) {
            if (elements.isNull(start + element)) {
                bits[element] = (int) VectorHash.OF_NULL;
            } else if (form == ScalarForm.SINGLE) {
                bits[element] = (int) scalar.getLong(elements, start + element);
            } else {
                bits[element] = (int) SplitMix.mix(form.hash(scalar, elements, start + element));
            }
        }
        return bits;
    }

    private ArrayBlock arrays() {
        return (ArrayBlock) block.getUnderlyingValueBlock();
    }

    /** Where a row's elements start, or with {@code next} 1, where they end. */
    private int offset(int row, int next) {
        ArrayBlock arrays = arrays();
        return arrays.getRawOffsets()[arrays.getOffsetBase() + block.getUnderlyingValuePosition(row) + next];
    }
}
