package dev.weft.sql.io.generate;

import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;

/** Fills pages, value after value in the order of the columns. */
final class RowWriter {
    private final List<Type> types;
    private final PageBuilder page;
    private int column;

    RowWriter(List<Type> types) {
        this.types = types;
        this.page = new PageBuilder(types);
    }

    /** Writes a whole number, a date in days, or a timestamp in microseconds. */
    RowWriter integer(long value) {
        types.get(column).writeLong(next(), value);
        return this;
    }

    /** Writes a number rounded to hundredths, as a measurement would be. NaN stands for NULL. */
    RowWriter measure(double value) {
        if (Double.isNaN(value)) {
            return missing();
        }
        types.get(column).writeDouble(next(), Math.rint(value * 100) / 100);
        return this;
    }

    RowWriter real(int bits) {
        REAL.writeLong(next(), bits);
        return this;
    }

    RowWriter reals(int[] bits, int count) {
        var values = new IntArrayBlock(count, Optional.empty(), bits);
        ((ArrayBlockBuilder) next()).buildEntry(elements -> elements.appendRange(values, 0, count));
        return this;
    }

    RowWriter text(String value) {
        if (value == null) {
            return missing();
        }
        VARCHAR.writeString(next(), value);
        return this;
    }

    RowWriter flag(boolean value) {
        types.get(column).writeBoolean(next(), value);
        return this;
    }

    RowWriter missing() {
        next().appendNull();
        return this;
    }

    void endRow() {
        page.declarePosition();
        column = 0;
    }

    boolean isFull() {
        return page.isFull();
    }

    Page takePage() {
        Page full = page.build();
        page.reset();
        return full;
    }

    private BlockBuilder next() {
        return page.getBlockBuilder(column++);
    }
}
