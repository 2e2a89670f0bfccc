package dev.weft.sql.models.input;

import dev.weft.sql.spi.query.QueryEstimate;
import io.trino.spi.statistics.DoubleRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Cuts a source whose joins and aggregations would not fit in memory into slices, which are scanned one after another. A slice
 * is the rows in a range of one column, and the optimizer carries that condition through the joins to the tables. Every row is
 * in exactly one slice, so a wrong estimate can cost time or memory, but changes no result.
 */
final class SourceSlicer {
    private static final int CANDIDATES_MAX = 16;
    private static final int HALVINGS_MAX = 12;

    /** Halves must hold less than this many times their whole together. Otherwise most of it, such as a small table, is in both. */
    private static final double HELD_IN_HALVES_MAX = 1.5;

    /** Halves that are made only so that a fault costs less may read this many times their whole. */
    private static final double READ_IN_HALVES_MAX = 1.05;

    /** Halves that read more than this are of a key in whose order the tables were not written. */
    private static final double READ_IN_NEEDED_HALVES_MAX = 1.5;

    record Sliced(String query, QueryEstimate estimate) {}

    /**
     * The rows whose column is at least {@code from} and less than {@code to}. An absent bound is open, and the NULLs belong to
     * the first slice.
     */
    private record Slice(String column, Optional<Long> from, Optional<Long> to) {
        String condition() {
            String name = SourceStatements.quoted(column);
            if (from.isEmpty()) {
                return to.map(end -> "%1$s < %2$d OR %1$s IS NULL".formatted(name, end))
                        .orElse("true");
            }
            return name + " >= " + from.get()
                    + to.map(end -> " AND " + name + " < " + end).orElse("");
        }
    }

    /** @param low the least value that is expected in the slice, and {@code high} the greatest */
    private record Part(Slice slice, double low, double high, QueryEstimate estimate) {}

    private final String source;
    private final Function<String, QueryEstimate> estimates;
    private final double heldBytesMax;

    SourceSlicer(String source, Function<String, QueryEstimate> estimates, double heldBytesMax) {
        this.source = source;
        this.estimates = estimates;
        this.heldBytesMax = heldBytesMax;
    }

    /**
     * Returns queries that together give the source's rows. That is just the source if it fits, or if no column helps.
     *
     * @param whole the source's estimate
     * @param wanted it is cut into about so many even if it fits, as far as that reads no more
     * @param mayReadAgain whether a key will do of which each slice reads all the tables
     */
    List<Sliced> slices(QueryEstimate whole, int wanted, boolean mayReadAgain) {
        boolean fits = whole.heldBytes() <= heldBytesMax;
        if (fits && wanted == 1) {
            return List.of(new Sliced(source, whole));
        }
        // The column that reads least is one that the large tables are stored in the order of, if there is any.
        Optional<List<Part>> best = whole.wholeNumbers().entrySet().stream()
                .limit(CANDIDATES_MAX)
                .flatMap(column -> halves(everything(column.getKey(), column.getValue(), whole)).stream())
                .filter(halves -> mayReadAgain
                        || readAtMost(fits ? READ_IN_HALVES_MAX : READ_IN_NEEDED_HALVES_MAX, halves, whole))
                .min(Comparator.comparingDouble(SourceSlicer::cost));
        List<Sliced> slices = new ArrayList<>();
        best.ifPresent(halves -> halves.forEach(half -> cut(half, 1, wanted, slices)));
        return best.isPresent() ? slices : List.of(new Sliced(source, whole));
    }

    private static Part everything(String column, DoubleRange range, QueryEstimate whole) {
        return new Part(new Slice(column, Optional.empty(), Optional.empty()), range.getMin(), range.getMax(), whole);
    }

    private static double cost(List<Part> parts) {
        return parts.stream()
                .map(Part::estimate)
                .mapToDouble(each -> each.scannedBytes() + each.heldBytes())
                .sum();
    }

    private static boolean readAtMost(double times, List<Part> halves, QueryEstimate whole) {
        return halves.stream().mapToDouble(half -> half.estimate.scannedBytes()).sum() <= times * whole.scannedBytes();
    }

    private void cut(Part part, int halvings, int wanted, List<Sliced> slices) {
        boolean tooLarge = part.estimate.heldBytes() > heldBytesMax && halvings < HALVINGS_MAX;
        Optional<List<Part>> halves = tooLarge
                ? halves(part)
                : (2 << halvings) <= wanted
                        ? halves(part).filter(both -> readAtMost(READ_IN_HALVES_MAX, both, part.estimate))
                        : Optional.empty();
        halves.ifPresentOrElse(
                both -> both.forEach(half -> cut(half, halvings + 1, wanted, slices)),
                () -> slices.add(new Sliced(queryOf(part.slice), part.estimate)));
    }

    /**
     * Is empty if halving saves too little. It is also empty if the condition would turn an outer join into an inner one, since
     * that can change which of two equal values a column shows.
     */
    private Optional<List<Part>> halves(Part whole) {
        long middle = (long) Math.ceil(whole.low / 2 + whole.high / 2);
        if (middle <= whole.low) {
            return Optional.empty();
        }
        Slice slice = whole.slice;
        List<Part> halves = List.of(
                part(new Slice(slice.column, slice.from, Optional.of(middle)), whole.low, middle - 1),
                part(new Slice(slice.column, Optional.of(middle), slice.to), middle, whole.high));
        double held =
                halves.stream().mapToDouble(half -> half.estimate.heldBytes()).sum();
        boolean sameJoins = halves.stream().allMatch(half -> half.estimate.outerSides() == whole.estimate.outerSides());
        return sameJoins && held < HELD_IN_HALVES_MAX * whole.estimate.heldBytes()
                ? Optional.of(halves)
                : Optional.empty();
    }

    private Part part(Slice slice, double low, double high) {
        return new Part(slice, low, high, estimates.apply(queryOf(slice)));
    }

    private String queryOf(Slice slice) {
        return "SELECT * FROM (\n%s\n) WHERE %s".formatted(source, slice.condition());
    }
}
