package dev.weft.sql.models.input;

import com.google.common.base.Suppliers;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.sql.spi.query.Staging;
import dev.weft.training.input.SourceWay;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.input.scan.WantedRows;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Chooses how a source is read, so that its joins fit in memory, a fault costs little, and no large table is read twice.
 *
 * @param sliceable its query in a form that a condition can be put around, unless it is too small for slices
 * @param partsWanted it is cut into about so many even if it fits, as far as that reads little more
 */
record SourceCutter(
        String plain,
        Optional<String> sliceable,
        Function<String, QueryEstimate> estimates,
        Supplier<Staging.Outline> outline,
        double heldBytesMax,
        LongSupplier freeDiskBytes,
        int partsWanted) {
    /** What all parts read again, such as the small side of a join, may add this share to a scan. */
    private static final double READ_AGAIN_MAX = 0.1;

    /** A slice that holds up to this many times its memory spills, which costs less than copying its tables. */
    private static final double SPILLING_MAX = 2;

    /** Two copies in the store, and a temporary file. */
    private static final double ROOM_OF_A_COPIED_BYTE = 3;

    record Planned(SourceCut cut, SourceWay way) {}

    Planned cut(Optional<WantedRows> wanted) {
        QueryEstimate whole = estimates.apply(sliceable.orElse(plain));
        Supplier<StagePlanner> stages =
                Suppliers.memoize(() -> new StagePlanner(outline.get(), whole.heldBytes(), heldBytesMax, partsWanted));
        Optional<SourceStages> chosen = wanted.flatMap(rows -> stages.get().drawingFirst(rows));
        if (chosen.isPresent()) {
            return inStages(plain, chosen.get(), stages.get());
        }
        List<SourceSlicer.Sliced> slices = slices(whole, 1, false);
        if (StagePlanner.FIXED_BUCKETS > 0
                || slices.stream().anyMatch(slice -> slice.estimate().heldBytes() > SPILLING_MAX * heldBytesMax)) {
            Optional<SourceStages> partitioned = stages.get().partitioned();
            // Reading the tables again for each range takes far longer, but no room.
            boolean readsAgain =
                    partitioned.isEmpty() || ROOM_OF_A_COPIED_BYTE * whole.scannedBytes() > freeDiskBytes.getAsLong();
            slices = readsAgain ? slices(whole, 1, true) : slices;
            if (partitioned.isPresent() && (!readsAgain || slices.size() == 1)) {
                return inStages(plain, partitioned.get(), stages.get());
            }
        }
        if (slices.size() == 1) {
            double divided = whole.divisible().values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
            double again = Math.max(1, whole.scannedBytes() - divided);
            int shares = Math.clamp((long) (1 + READ_AGAIN_MAX * divided / again), 1, partsWanted);
            slices = shares == partsWanted ? slices : slices(whole, partsWanted, false);
            if (slices.size() <= shares) {
                return new Planned(
                        new SourceCut(
                                List.of(plain),
                                partsWanted == 1
                                        ? List.of()
                                        : List.copyOf(whole.divisible().keySet()),
                                shares),
                        new SourceWay(SourceWay.WHOLE.words(), whole.scannedBytes() + (shares - 1) * again));
            }
        }
        return new Planned(
                SourceCut.into(slices.stream().map(SourceSlicer.Sliced::query).toList()),
                new SourceWay(
                        "the query runs on all rows, in %d ranges of a key".formatted(slices.size()),
                        slices.stream()
                                .mapToDouble(slice -> slice.estimate().scannedBytes())
                                .sum()));
    }

    private List<SourceSlicer.Sliced> slices(QueryEstimate whole, int wanted, boolean mayReadAgain) {
        return sliceable
                .map(source -> new SourceSlicer(source, estimates, heldBytesMax).slices(whole, wanted, mayReadAgain))
                .orElse(List.of(new SourceSlicer.Sliced(plain, whole)));
    }

    private static Planned inStages(String plain, SourceStages stages, StagePlanner planner) {
        List<SourceStages.Stage> all = stages.stages();
        String way = all.getFirst().choice().isEmpty()
                ? "all rows of %s are copied into %d partitions, on which the query runs"
                        .formatted(tablesOf(all), stages.buckets())
                : "rows of %s are drawn by their id%s, and the query runs on those alone"
                        .formatted(
                                tablesOf(all.subList(0, 1)),
                                all.size() == 1
                                        ? ""
                                        : ", with their partners in " + tablesOf(all.subList(1, all.size())));
        return new Planned(SourceCut.after(stages, plain), new SourceWay(way, planner.bytesRead(stages)));
    }

    private static String tablesOf(List<SourceStages.Stage> stages) {
        return stages.stream()
                .flatMap(stage -> stage.tables().stream())
                .distinct()
                .collect(Collectors.joining(" and "));
    }
}
