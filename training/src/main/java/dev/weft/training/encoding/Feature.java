package dev.weft.training.encoding;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weft.language.network.SeriesLayers;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * How one column becomes one or more inputs of the network. A field that a stored feature lacks reads as having no effect.
 *
 * <p>The weights of an input that training never feeds stay random. So such an input is left out or held constant, or else it is
 * fed by <em>masking</em>: training hides the column's value in a small share of its examples, which is the {@code maskRate}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
    @Type(Feature.Numeric.class),
    @Type(Feature.Moment.class),
    @Type(Feature.Vector.class),
    @Type(Feature.Category.class),
    @Type(Feature.Bag.class),
    @Type(Feature.Embedded.class),
    @Type(Feature.Series.class)
})
public sealed interface Feature {
    int SPOOLED_TERM_BYTES = 6;

    String column();

    int width();

    /** The share of the training examples in which the column's value is hidden. */
    default double maskRate() {
        return 0;
    }

    /** A column as this feature reads it. */
    default Cells view(Cells cells) {
        return cells;
    }

    /** Whether it reads arrays of numbers, which a scan fetches only for the rows that it keeps. */
    default boolean readsVectors() {
        return false;
    }

    /**
     * About how many bytes a spool takes for it.
     *
     * @param terms how many a row has, if it is a bag
     */
    default int spooledBytes(long terms) {
        return switch (this) {
            case Numeric numeric when numeric.bins().isPresent() -> 2 * Float.BYTES;
            case Category _ -> 2;
            case Bag _ -> 1 + SPOOLED_TERM_BYTES * (int) Math.min(terms, width());
            case Moment _ -> Double.BYTES;
            case Embedded embedded -> 1 + Long.BYTES * (embedded.bag() ? (int) Math.min(terms, 1 << 16) : 1);
            case Series series -> (width() + series.steps().width()) * Float.BYTES;
            default -> width() * Float.BYTES;
        };
    }

    /**
     * A number x is brought within the bounds, and then becomes {@code (x - mean) / scale}. A missing one becomes
     * {@code (fill - mean) / scale}. Equal bounds make a constant input.
     *
     * @param fill the mean of the data, even when the model does not standardise
     */
    record Scaling(double mean, double scale, double fill, double low, double high) {
        public static final Scaling NONE = unbounded(0, 1, 0);

        public static Scaling unbounded(double mean, double scale, double fill) {
            return new Scaling(mean, scale, fill, -Double.MAX_VALUE, Double.MAX_VALUE);
        }

        /** Makes every number 0, and knows only this one. */
        public static Scaling constant(double value) {
            return new Scaling(value, 1, value, value, value);
        }

        /** Leaves out what goes without saying, since an encoding may have hundreds of thousands of these. */
        @JsonValue
        Map<String, Double> fields() {
            Map<String, Double> fields = new LinkedHashMap<>();
            fields.put("mean", mean);
            fields.put("scale", scale);
            if (fill != mean) {
                fields.put("fill", fill);
            }
            if (low > -Double.MAX_VALUE || high < Double.MAX_VALUE) {
                fields.put("low", low);
                fields.put("high", high);
            }
            return fields;
        }

        @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
        static Scaling stored(
                @JsonProperty("mean") double mean,
                @JsonProperty("scale") double scale,
                @JsonProperty("fill") Optional<Double> fill,
                @JsonProperty("low") Optional<Double> low,
                @JsonProperty("high") Optional<Double> high) {
            return new Scaling(
                    mean, scale, fill.orElse(mean), low.orElse(-Double.MAX_VALUE), high.orElse(Double.MAX_VALUE));
        }

        public float apply(double value) {
            return (float) precisely(value);
        }

        double precisely(double value) {
            double bounded = covers(value) ? value : !Double.isFinite(value) ? fill : value < low ? low : high;
            return (bounded - mean) / scale;
        }

        /** Whether a value is a number within the bounds. */
        public boolean covers(double value) {
            return value >= low && value <= high;
        }

        /** Whether it leaves numbers as they are, and so says nothing of their spread. */
        public boolean isRaw() {
            return mean == 0 && scale == 1 && low == -Double.MAX_VALUE;
        }

        public boolean isConstant() {
            return low == high;
        }
    }

    /**
     * The scaled number, perhaps a flag, and perhaps its bins.
     *
     * @param flagsNull whether a second input is 1 where the number is missing, which is then in no bin
     */
    record Numeric(String column, Scaling scaling, boolean flagsNull, Optional<Bins> bins) implements Feature {
        @Override
        public int width() {
            return binsStart() + bins.map(some -> some.knots().size()).orElse(0);
        }

        private int binsStart() {
            return flagsNull ? 2 : 1;
        }

        /** The {@linkplain Bins#placeOf place} of a number that has bins, or NaN if it is flagged as missing. */
        public float placeOf(double number) {
            return Double.isFinite(number)
                    ? bins.orElseThrow().placeOf(number)
                    : flagsNull ? Float.NaN : bins.orElseThrow().placeOf(scaling.fill());
        }

        /** Gives the inputs of a number that has bins. */
        public void expand(float scaled, float place, int offset, InputConsumer inputs) {
            if (scaled != 0) {
                inputs.accept(offset, scaled);
            }
            if (Float.isNaN(place)) {
                inputs.accept(offset + 1, 1);
            } else {
                bins.orElseThrow().expand(place, offset + binsStart(), inputs);
            }
        }
    }

    /**
     * A date or a time: its place on the time line, then a sine and a cosine for each cycle that it has. A masked one is NULL.
     *
     * @param cyclesOnly whether its place on the time line is left out, because later dates would lie beyond all that were learned
     * @param waves for each sine and cosine, which keep to the part of their cycle that the source had
     * @param flagsNull whether a last input is 1 where the moment is missing
     */
    record Moment(
            String column,
            Scaling scaling,
            List<CalendarCycle> cycles,
            boolean cyclesOnly,
            List<Scaling> waves,
            boolean flagsNull,
            double maskRate)
            implements Feature {
        public Moment {
            waves = Objects.requireNonNullElse(waves, Collections.nCopies(2 * cycles.size(), Scaling.NONE));
            checkArgument(waves.size() == 2 * cycles.size(), "%s needs two waves for each cycle", column);
        }

        /** The position of the first sine. */
        public int cyclesStart() {
            return cyclesOnly ? 0 : 1;
        }

        @Override
        public int width() {
            return cyclesStart() + 2 * cycles.size() + (flagsNull ? 1 : 0);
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
                into[first + 2 * cycle] = waves.get(2 * cycle).apply(StrictMath.sin(angle));
                into[first + 2 * cycle + 1] = waves.get(2 * cycle + 1).apply(StrictMath.cos(angle));
            }
            if (flagsNull) {
                into[first + 2 * cycles.size()] = Double.isNaN(days) ? 1 : 0;
            }
        }
    }

    /** @param flagged the elements, from 0, that have a further input, which is 1 where they are missing. Those inputs come last */
    record Vector(String column, List<Scaling> elements, List<Integer> flagged) implements Feature {
        public Vector {
            flagged = Objects.requireNonNullElse(flagged, List.of());
            checkArgument(
                    flagged.stream().allMatch(element -> element >= 0 && element < elements.size()),
                    "%s flags an element that it lacks",
                    column);
        }

        @Override
        public int width() {
            return elements.size() + flagged.size();
        }

        @Override
        public Cells view(Cells cells) {
            return new VectorCells(cells);
        }

        @Override
        public boolean readsVectors() {
            return true;
        }
    }

    /**
     * One input for each known value, and then one for the other values: those that are rare, unseen or masked.
     *
     * @param flagsNull whether NULL has a last input of its own. Otherwise it is one of the other values
     * @param constant whether the other values count as the first, because the source had no second
     * @param addedValues how many of the last values came after the first fit
     */
    record Category(
            String column,
            List<String> values,
            boolean flagsNull,
            boolean constant,
            double maskRate,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int addedValues)
            implements Feature {
        public Category(String column, List<String> values, boolean flagsNull, boolean constant, double maskRate) {
            this(column, values, flagsNull, constant, maskRate, 0);
        }

        /** What stands for a position in a {@link Cross}. Added values move the positions of the others and of NULL, but not their codes. */
        public int codeOf(int position) {
            return position >= values.size()
                    ? position - addedValues
                    : position >= values.size() - addedValues ? position + 2 : position;
        }

        @Override
        public int width() {
            return values.size() + (flagsNull ? 2 : 1);
        }

        public int positionOfOthers() {
            return constant ? 0 : values.size();
        }

        public int positionOfNull() {
            return flagsNull ? values.size() + 1 : positionOfOthers();
        }

        /** The texts that are not among the others. ONNX has no NULL, so two texts stand for it, unless they are known values. */
        public Map<String, Integer> positions() {
            Map<String, Integer> positions = FeatureEncoder.positionsOf(values);
            if (flagsNull) {
                positions.putIfAbsent("", positionOfNull());
                positions.putIfAbsent(Encoding.NULL, positionOfNull());
            }
            return positions;
        }
    }

    /**
     * The total weight of each known term, and then that of all other terms. A masked bag is empty.
     *
     * @param weights the scaling of each of those totals where it is not 0, or none if they are fed as they are
     * @param flagsEmpty whether a last input is 1 where the bag has no term that counts
     */
    record Bag(String column, List<String> terms, List<Scaling> weights, boolean flagsEmpty, double maskRate)
            implements Feature {
        public Bag {
            weights = Objects.requireNonNullElse(weights, List.of());
            checkArgument(
                    weights.isEmpty() || weights.size() == terms.size() + 1,
                    "%s needs a scaling for each term",
                    column);
        }

        @Override
        public int width() {
            return terms.size() + (flagsEmpty ? 2 : 1);
        }

        /** Whether the terms without an input of their own count for nothing, because the source had none. */
        public boolean ignoresOthers() {
            return !weights.isEmpty() && weights.getLast().isConstant();
        }
    }

    /**
     * A key, or a bag of keys or of words, which is a sparse input of its own. Among the dense inputs it has only one, which is 1 for a
     * row that has no key. A masked row has the vector of a key that was never met.
     *
     * @param input counts the sparse inputs from 0
     * @param distinct about how many keys the source had when it was fitted
     * @param perRow about how many a row had
     * @param weights for a bag; empty if its weights are fed as they are
     * @param nullRate the part of the {@code maskRate} in which a row counts as having no key
     * @param rareRows after the first pass, a key with this many rows is hidden in half of them, and a rarer one in more. 0 hides none
     */
    record Embedded(
            String column,
            int input,
            KeyType keyType,
            boolean bag,
            long distinct,
            int perRow,
            Optional<KeyWeights> weights,
            double maskRate,
            double nullRate,
            int rareRows)
            implements Feature {
        @Override
        public int width() {
            return 1;
        }

        @Override
        public Cells view(Cells cells) {
            return keyType.termsIn(cells);
        }
    }

    /**
     * Readings in their order. Its own inputs are the {@linkplain SeriesCells summaries} of all its steps. A masked series is empty.
     *
     * @param input counts the model's series from 0
     * @param step how the channels of one step are scaled, and which have a flag for their gaps
     * @param kept so many of the last steps are fed one by one, as its {@link Steps}
     */
    record Series(
            String column,
            int input,
            List<SeriesCells.Channel> channels,
            Vector summaries,
            Vector step,
            int kept,
            double maskRate)
            implements Feature {
        public Series {
            checkArgument(
                    step.elements().size() == channels.size()
                            && summaries.elements().size() == SeriesCells.summariesOf(channels.size())
                            && kept > 0
                            && kept <= InputOptions.STEPS_MAX,
                    "%s needs scalings for each channel, and a number of steps",
                    column);
        }

        @Override
        public int width() {
            return summaries.width();
        }

        @Override
        public SeriesCells view(Cells cells) {
            return new SeriesCells(cells, channels);
        }

        @Override
        public boolean readsVectors() {
            return channels.getFirst().name().isEmpty();
        }

        public Steps steps() {
            return new Steps(this);
        }
    }

    /**
     * The last steps of a series, which are fed after all of an encoding's features. A step has its channels, the flags of their gaps,
     * and a 1. Zeros before the first step pad a series to a fixed number of places.
     */
    record Steps(Series series) implements Feature {
        @Override
        public String column() {
            return series.column();
        }

        public int places() {
            return SeriesLayers.placesFor(series.kept());
        }

        public int stepWidth() {
            return series.step().width() + 1;
        }

        @Override
        public int width() {
            return places() * stepWidth();
        }

        @Override
        public double maskRate() {
            return series.maskRate();
        }
    }

    /** Each weight of an embedded bag is scaled. If together they are then larger than {@code totalMax}, all shrink to that. */
    record KeyWeights(Scaling each, double totalMax) {}
}
