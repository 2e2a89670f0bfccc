package dev.weft.sql.tables.parquet.write;

import dev.weft.sql.tables.parquet.Floats;
import dev.weft.sql.tables.parquet.Vectors;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;

/** Encodes rows of an {@code ARRAY(REAL)} as the content of one Parquet page: two streams of levels, then the floats. */
final class VectorPageWriter {
    private final Levels repetitions = new Levels();
    private final Levels definitions = new Levels();
    private final DynamicSliceOutput values = new DynamicSliceOutput(256);
    private int levels;

    void add(Floats floats, int row) {
        boolean present = floats.moveTo(row);
        int length = present ? floats.length() : 0;
        repetitions.add(0, 1);
        repetitions.add(1, Math.max(0, length - 1));
        levels += Math.max(1, length);
        if (length == 0) {
            definitions.add(present ? Vectors.EMPTY_ARRAY : Vectors.NULL_ARRAY, 1);
        } else if (floats.mayHaveNull()) {
            addWithGaps(floats);
        } else {
            definitions.add(Vectors.PRESENT, length);
            values.writeInts(floats.bits(), floats.start(), length);
        }
    }

    private void addWithGaps(Floats floats) {
        for (int element = 0; element < floats.length(); element++) {
            boolean missing = floats.isNull(element);
            definitions.add(missing ? Vectors.NULL_ELEMENT : Vectors.PRESENT, 1);
            if (!missing) {
                values.writeInt(floats.bits()[floats.start() + element]);
            }
        }
    }

    /** What Parquet counts as values: elements, and rows that have none. */
    int levels() {
        return levels;
    }

    /** Returns the page, and starts the next. */
    byte[] take() {
        Slice[] parts = {repetitions.runs(), definitions.runs(), values.slice()};
        byte[] page = new byte[2 * Integer.BYTES + parts[0].length() + parts[1].length() + parts[2].length()];
        Slices.wrappedBuffer(page)
                .getOutput()
                .appendInt(parts[0].length())
                .appendBytes(parts[0])
                .appendInt(parts[1].length())
                .appendBytes(parts[1])
                .appendBytes(parts[2]);
        repetitions.out.reset();
        definitions.out.reset();
        values.reset();
        levels = 0;
        return page;
    }

    /** Parquet's hybrid encoding, using only its runs. */
    private static final class Levels {
        private final DynamicSliceOutput out = new DynamicSliceOutput(64);
        private int level;
        private int count;

        void add(int next, int times) {
            if (times > 0 && next != level) {
                endRun();
                level = next;
            }
            count += times;
        }

        Slice runs() {
            endRun();
            return out.slice();
        }

        private void endRun() {
            if (count > 0) {
                int header = count << 1;
                for (; header >= 0x80; header >>>= 7) {
                    out.writeByte(header | 0x80);
                }
                out.appendByte(header).appendByte(level);
                count = 0;
            }
        }
    }
}
