package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The training rows of a model's first classes, to within a quarter. It is one character for each, since it is kept in the catalog. */
public record ClassSizes(@JsonValue String digits) {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz+-";
    private static final double STEP = 1.6;
    private static final int CLASSES_MAX = 512;

    /** A smaller class may leave a source by chance. */
    private static final int ROWS_MIN = 16;

    /** A class is lost once its rows, and its share of all rows, have both fallen so many times. */
    private static final int FALL = 4;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public ClassSizes {}

    public static ClassSizes of(long[] rows) {
        return new ClassSizes(Arrays.stream(rows)
                .limit(CLASSES_MAX)
                .map(count -> Math.round(StrictMath.log1p((double) count) / StrictMath.log(STEP)))
                .mapToObj(steps -> String.valueOf(DIGITS.charAt(Math.clamp(steps, 0, DIGITS.length() - 1))))
                .collect(Collectors.joining()));
    }

    /** As they were when an encoding was fitted, if it has recorded that. */
    public static Optional<ClassSizes> atFit(Encoding encoding) {
        if (!(encoding.target().orElse(null) instanceof PredictionTarget.Classes classes)) {
            return Optional.empty();
        }
        long[] fitted = classes.fitted().stream()
                .mapToLong(PredictionTarget.ClassSize::rows)
                .toArray();
        // They may be those of a sample, in which a few rows say little.
        double times = (double) encoding.trainingRows()
                / Math.max(1, Arrays.stream(fitted).sum());
        return Optional.of(of(Arrays.stream(fitted)
                .map(rows -> rows < ROWS_MIN ? 0 : Math.round(times * rows))
                .toArray()));
    }

    /** The position of a class that has all but gone since. */
    public OptionalInt lostSince(ClassSizes earlier) {
        int classes = Math.min(digits.length(), earlier.digits.length());
        double growth = IntStream.range(0, classes).mapToDouble(this::rowsOf).sum()
                / IntStream.range(0, classes).mapToDouble(earlier::rowsOf).sum();
        return IntStream.range(0, classes)
                .filter(at -> {
                    double expected = earlier.rowsOf(at) * Math.min(1, growth);
                    return expected >= ROWS_MIN && FALL * rowsOf(at) < expected;
                })
                .findFirst();
    }

    private double rowsOf(int position) {
        return StrictMath.pow(STEP, DIGITS.indexOf(digits.charAt(position))) - 1;
    }
}
