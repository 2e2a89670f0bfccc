package dev.weft.sql.tables.parquet.read;

import static dev.weft.sql.tables.parquet.Vectors.NULL_ARRAY;
import static dev.weft.sql.tables.parquet.Vectors.NULL_ELEMENT;
import static dev.weft.sql.tables.parquet.Vectors.PRESENT;
import static io.trino.parquet.ParquetReaderUtils.readUleb128Int;
import static io.trino.spi.type.RealType.REAL;

import dev.weft.sql.tables.parquet.Vectors;
import io.airlift.slice.Slice;
import io.trino.parquet.reader.SimpleSliceInputStream;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.IntArrayBlock;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decodes the pages of one row group's {@code ARRAY(REAL)} column, as our writer makes them: each begins with a row.
 *
 * <p>Parquet gives every element two levels, which say where rows begin and what is NULL. They are stored as long runs.
 * Trino's general reader expands them element by element, which takes far longer than copying the floats.
 */
final class VectorPages {

    private static final int REPETITION_BITS = 1;
    private static final int DEFINITION_BITS = 2;

    private interface Runs {
        void accept(int level, int from, int to);
    }

    private VectorPages() {}

    /** @param count the page's number of levels */
    static Block decode(Slice content, int count) {
        var input = new SimpleSliceInputStream(content);
        int[] starts = rowStarts(levels(input), count);
        int[] definitions = definitionsUnlessAllPresent(levels(input), count);
        if (definitions == null) {
            Block elements = new IntArrayBlock(count, Optional.empty(), values(input, count));
            return ArrayBlock.fromElementBlock(starts.length - 1, Optional.empty(), starts, elements);
        }
        int present = (int)
                Arrays.stream(definitions).filter(level -> level == PRESENT).count();
        return withGaps(starts, definitions, values(input, present));
    }

    /** Where each row's levels begin, and then where the last row's end. */
    private static int[] rowStarts(SimpleSliceInputStream repetitions, int count) {
        IntStream.Builder builder = IntStream.builder();
        forEachRun(repetitions, REPETITION_BITS, count, (level, from, to) -> {
            for (int start = from; level == 0 && start < to; start++) {
                builder.add(start);
            }
        });
        int[] starts = builder.add(count).build().toArray();
        if (starts[0] != 0) {
            throw malformed();
        }
        return starts;
    }

    private static int[] definitionsUnlessAllPresent(SimpleSliceInputStream levels, int count) {
        int[][] definitions = {null};
        forEachRun(levels, DEFINITION_BITS, count, (level, from, to) -> {
            if (level != PRESENT) {
                if (definitions[0] == null) {
                    definitions[0] = new int[count];
                    Arrays.fill(definitions[0], PRESENT);
                }
                Arrays.fill(definitions[0], from, to, level);
            }
        });
        return definitions[0];
    }

    private static int[] values(SimpleSliceInputStream input, int count) {
        int[] values = new int[count];
        input.readInts(values, 0, count);
        return values;
    }

    private static Block withGaps(int[] starts, int[] definitions, int[] values) {
        ArrayBlockBuilder arrays = Vectors.TYPE.createBlockBuilder(null, starts.length - 1);
        int[] nextValue = {0};
        for (int row = 0; row + 1 < starts.length; row++) {
            int from = starts[row];
            int to = starts[row + 1];
            if (definitions[from] == NULL_ARRAY) {
                arrays.appendNull();
                continue;
            }
            arrays.buildEntry(elements -> {
                for (int index = from; index < to; index++) {
                    if (definitions[index] == PRESENT) {
                        REAL.writeLong(elements, values[nextValue[0]++]);
                    } else if (definitions[index] == NULL_ELEMENT) {
                        elements.appendNull();
                    }
                }
            });
        }
        return arrays.build();
    }

    private static SimpleSliceInputStream levels(SimpleSliceInputStream page) {
        return new SimpleSliceInputStream(page.readSlice(page.readInt()));
    }

    /** Parquet's hybrid encoding: repeats of one level alternate with groups of eight levels packed into bits. */
    private static void forEachRun(SimpleSliceInputStream input, int bits, int count, Runs runs) {
        int mask = (1 << bits) - 1;
        for (int position = 0; position < count; ) {
            int header = readUleb128Int(input);
            if (header % 2 == 0) {
                int end = Math.min(count, position + (header >>> 1));
                runs.accept(input.readByte(), position, end);
                position = end;
                continue;
            }
            for (int bytes = (header >>> 1) * bits; bytes > 0; bytes--) {
                int packed = input.readByte();
                for (int shift = 0; shift < Byte.SIZE && position < count; shift += bits, position++) {
                    runs.accept(packed >> shift & mask, position, position + 1);
                }
            }
        }
    }

    private static IllegalStateException malformed() {
        return new IllegalStateException("A table's file has an array page that Weft's writer does not make");
    }
}
