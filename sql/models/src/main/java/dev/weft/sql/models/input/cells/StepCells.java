package dev.weft.sql.models.input.cells;

import dev.weft.sql.tables.parquet.VectorHash;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.RowHashes;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.function.ObjDoubleConsumer;

/** Shows arrays of rows as vectors, in which the fields of a row are neighbours. A NULL row has only NULL fields. */
final class StepCells implements Cells {
    private final Block block;
    private final ArrayBlock arrays;
    private final List<Type> types;
    private final List<Block> fields;

    StepCells(RowType step, Block block) {
        this.block = block;
        arrays = (ArrayBlock) block.getUnderlyingValueBlock();
        types = step.getFields().stream().map(RowType.Field::getType).toList();
        fields = RowBlock.getRowFieldsFromBlock(arrays.getRawElementBlock());
    }

    @Override
    public boolean isNull(int row) {
        return block.isNull(row);
    }

    @Override
    public int length(int row) {
        return Math.multiplyExact(offset(row, 1) - offset(row, 0), fields.size());
    }

    @Override
    public void vector(int row, double[] into) {
        int first = offset(row, 0);
        for (int field = 0; field < fields.size(); field++) {
            Block values = fields.get(field);
            Type type = types.get(field);
            ScalarForm form = ScalarForm.of(type);
            for (int at = field, step = first; at < into.length; at += fields.size(), step++) {
                into[at] = values.isNull(step) ? Double.NaN : form.number(type, values, step);
            }
        }
    }

    @Override
    public long hash(int row) {
        if (block.isNull(row)) {
            return VectorHash.OF_NULL;
        }
        long hash = 0;
        int first = offset(row, 0);
        int end = offset(row, 1);
        for (int field = 0; field < fields.size(); field++) {
            Block values = fields.get(field);
            Type type = types.get(field);
            ScalarForm form = ScalarForm.of(type);
            for (int step = first; step < end; step++) {
                hash = RowHashes.combine(
                        hash, values.isNull(step) ? VectorHash.OF_NULL : form.exactHash(type, values, step));
            }
        }
        return hash;
    }

    @Override
    public long heapBytes(int row) {
        return block.isNull(row) ? 0 : bytesFor(offset(row, 1) - offset(row, 0));
    }

    /** No row has more {@link #heapBytes} than this. */
    long heapBytesBound() {
        return bytesFor(fields.getFirst().getPositionCount());
    }

    private long bytesFor(long steps) {
        return EncodingMemory.bytesFor(steps * fields.size() * Double.BYTES, 0);
    }

    private int offset(int row, int next) {
        return arrays.getRawOffsets()[arrays.getOffsetBase() + block.getUnderlyingValuePosition(row) + next];
    }

    @Override
    public double number(int row) {
        throw new UnsupportedOperationException("A series is no number");
    }

    @Override
    public String text(int row) {
        throw new UnsupportedOperationException("A series is no category");
    }

    @Override
    public void terms(int row, ObjDoubleConsumer<String> consumer) {
        throw new UnsupportedOperationException("A series is no bag");
    }
}
