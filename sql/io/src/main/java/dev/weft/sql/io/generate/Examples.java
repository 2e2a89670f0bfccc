package dev.weft.sql.io.generate;

import static dev.weft.sql.io.generate.Dataset.column;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MILLIS;

import io.trino.spi.function.table.Descriptor;
import io.trino.spi.type.ArrayType;
import java.util.List;

/**
 * Wide rows for benchmarks. Each class has a corner of a small cube as its centre, and an example is that centre under
 * heavy noise, so no single input says much. The last three inputs are columns of their own that may be NULL.
 */
public record Examples(long rows, long inputs, long classes, long keys, long firstId, long seed) implements Dataset {
    private static final int SCALARS = 3;
    private static final long ROW_MICROS = 1000;

    /** The distance of a centre from the origin, in standard deviations of the noise. */
    private static final double SEPARATION = 3.5;

    /** Scales a uniform 32-bit integer to variance 1. */
    private static final float NOISE = (float) (Math.sqrt(3) * 0x1p-31);

    public Examples {
        Dataset.require(rows >= 0 && rows <= 1e14, "rows must be from 0 to 1e14");
        Dataset.require(inputs > SCALARS && inputs <= 100_000, "inputs must be from 4 to 100000");
        Dataset.require(classes >= 2 && classes <= 1_000_000, "classes must be from 2 to 1000000");
        Dataset.require(keys >= 1, "keys must be at least 1");
        Dataset.require(firstId >= 0 && firstId <= 1e14, "first_id must be from 0 to 1e14");
    }

    @Override
    public List<Descriptor.Field> columns() {
        return List.of(
                column("id", BIGINT),
                column("event_time", TIMESTAMP_MILLIS),
                column("account", BIGINT),
                column("signal", new ArrayType(REAL)),
                column("x1", REAL),
                column("x2", REAL),
                column("x3", REAL),
                column("label", INTEGER));
    }

    @Override
    public long rowCount() {
        return rows;
    }

    @Override
    public int rowBytes() {
        return 28 + (int) inputs * Float.BYTES;
    }

    @Override
    public void write(long row, RowWriter out) {
        long id = firstId + row;
        var rowRandom = new RowRandom(seed, "examples", id);
        int label = rowRandom.below((int) classes);
        int[] values = floatBits(label, rowRandom);
        out.integer(id).integer(Freight.YEAR_START_MICROS + id * ROW_MICROS).integer(rowRandom.zipf(keys));
        out.reals(values, values.length - SCALARS);
        for (int input = values.length - SCALARS; input < values.length; input++) {
            if (rowRandom.chance(0.1)) {
                out.missing();
            } else {
                out.real(values[input]);
            }
        }
        out.integer(label);
    }

    private int[] floatBits(int label, RowRandom noise) {
        var centre = new RowRandom(seed, "classes", label);
        int offset = Float.floatToRawIntBits((float) (SEPARATION / Math.sqrt(inputs)));
        var values = new int[(int) inputs];
        long signs = 0;
        for (int input = 0; input < values.length; input++) {
            signs = input % Long.SIZE == 0 ? centre.bits() : signs >>> 1;
            float signedOffset = Float.intBitsToFloat(offset | (int) signs << 31);
            values[input] = Float.floatToRawIntBits((int) noise.bits() * NOISE + signedOffset);
        }
        return values;
    }
}
