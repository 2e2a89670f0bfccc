package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the model learns to predict. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@Type(PredictionTarget.Classes.class), @Type(PredictionTarget.Quantity.class)})
public sealed interface PredictionTarget {
    String column();

    /** The SQL type of the column. */
    String type();

    int width();

    /** @param meanWeight of the rows, without their class's */
    record ClassSize(long rows, double meanWeight) {}

    /**
     * @param values the text of each class, in the order of the column's type
     * @param weights one for each class
     * @param reserved the classes that come next, which the model had before this version was restored. They have no probability
     * @param fitted for each class, or none if an older release fitted them
     */
    record Classes(
            String column,
            String type,
            List<String> values,
            List<Double> weights,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> reserved,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ClassSize> fitted)
            implements PredictionTarget {
        public Classes {
            reserved = Objects.requireNonNullElse(reserved, List.of());
            fitted = Objects.requireNonNullElse(fitted, List.of());
        }

        public Classes(String column, String type, List<String> values, List<Double> weights) {
            this(column, type, values, weights, List.of(), List.of());
        }

        /** For each class, the weight of its fitted rows in the loss. */
        public double[] fittedWeights() {
            return IntStream.range(0, fitted.size())
                    .mapToDouble(at -> weights.get(at)
                            * fitted.get(at).rows()
                            * fitted.get(at).meanWeight())
                    .toArray();
        }

        /** The position of the class that an option names, which may spell a number in another way. */
        public OptionalInt positionOf(String name) {
            Double number = Doubles.tryParse(name);
            IntPredicate equalNumber = at -> number != null && number.equals(Doubles.tryParse(values.get(at)));
            return values.contains(name)
                    ? OptionalInt.of(values.indexOf(name))
                    : IntStream.range(0, values.size()).filter(equalNumber).findFirst();
        }

        /** Every class that has a position. */
        public List<String> placed() {
            return Stream.concat(values.stream(), reserved.stream()).toList();
        }

        @Override
        public int width() {
            return values.size();
        }
    }

    /**
     * A regression's target. The network learns {@code (label - mean) / scale}, and scoring undoes that.
     *
     * @param scaling empty if the label is used as it is
     */
    record Quantity(String column, String type, Optional<Feature.Scaling> scaling) implements PredictionTarget {
        public double inUnitsOfLabel(double output) {
            return scaling.isPresent()
                    ? output * scaling.get().scale() + scaling.get().mean()
                    : output;
        }

        @Override
        public int width() {
            return 1;
        }
    }
}
