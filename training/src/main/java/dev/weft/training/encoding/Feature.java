package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** How one column becomes one or more inputs of the network. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
    @Type(Feature.Numeric.class),
    @Type(Feature.Moment.class),
    @Type(Feature.Vector.class),
    @Type(Feature.Category.class),
    @Type(Feature.Bag.class),
    @Type(Feature.Embedded.class)
})
public sealed interface Feature {
    int SPOOLED_TERM_BYTES = 6;

    String column();

    int width();

    /**
     * About how many bytes a spool takes for it.
     *
     * @param terms how many a row has, if it is a bag
     */
    default int spooledBytes(long terms) {
        return switch (this) {
            case Category _ -> 2;
            case Bag _ -> 1 + SPOOLED_TERM_BYTES * (int) Math.min(terms, width());
            case Moment _ -> Double.BYTES;
            case Embedded embedded -> 1 + Long.BYTES * (embedded.bag() ? (int) Math.min(terms, 1 << 16) : 1);
            default -> width() * Float.BYTES;
        };
    }

    /**
     * A number x becomes {@code (x - mean) / scale}, and a missing one becomes {@code (fill - mean) / scale}.
     *
     * @param fill the mean of the data, even when the model does not standardise
     */
    record Scaling(double mean, double scale, double fill) {
        public float apply(double value) {
            return (float) (((Double.isFinite(value) ? value : fill) - mean) / scale);
        }
    }

    record Numeric(String column, Scaling scaling) implements Feature {
        @Override
        public int width() {
            return 1;
        }
    }

    /**
     * A date or a time: its place on the time line, then a sine and a cosine for each cycle that it has.
     *
     * @param cyclesOnly whether its place on the time line is left out, because later dates would lie beyond all that were learned
     */
    record Moment(String column, Scaling scaling, List<CalendarCycle> cycles, boolean cyclesOnly) implements Feature {
        /** The position of the first sine. */
        public int cyclesStart() {
            return cyclesOnly ? 0 : 1;
        }

        @Override
        public int width() {
            return cyclesStart() + 2 * cycles.size();
        }

        /** Writes the inputs for a number of days since 1970, or for NaN if the moment is missing. */
        public void expand(double days, float[] into, int offset) {
            if (!cyclesOnly) {
                into[offset] = scaling.apply(days);
            }
            int first = offset + cyclesStart();
            for (int cycle = 0; cycle < cycles.size(); cycle++) {
                double angle = cycles.get(cycle).angle(days);
                // Math's sine may differ in the last bit between processors.
                into[first + 2 * cycle] = Double.isNaN(days) ? 0 : (float) StrictMath.sin(angle);
                into[first + 2 * cycle + 1] = Double.isNaN(days) ? 0 : (float) StrictMath.cos(angle);
            }
        }
    }

    record Vector(String column, List<Scaling> elements) implements Feature {
        @Override
        public int width() {
            return elements.size();
        }
    }

    /** One input for each known value, and a last one for rare, unseen and NULL values. */
    record Category(String column, List<String> values) implements Feature {
        @Override
        public int width() {
            return values.size() + 1;
        }
    }

    /** The total weight of each known term, and last that of all other terms. */
    record Bag(String column, List<String> terms) implements Feature {
        @Override
        public int width() {
            return terms.size() + 1;
        }
    }

    /**
     * A key or a bag of keys, which is a sparse input of its own. Among the dense inputs it has only one, which is 1 for a
     * row that has no key.
     *
     * @param input counts the sparse inputs from 0
     * @param distinct about how many keys the source had when it was fitted
     * @param perRow about how many a row had
     */
    record Embedded(String column, int input, KeyType keyType, boolean bag, long distinct, int perRow)
            implements Feature {
        @Override
        public int width() {
            return 1;
        }
    }
}
