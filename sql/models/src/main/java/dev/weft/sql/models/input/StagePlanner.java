package dev.weft.sql.models.input;

import dev.weft.sql.spi.query.Staging.Branch;
import dev.weft.sql.spi.query.Staging.Choice;
import dev.weft.sql.spi.query.Staging.Link;
import dev.weft.sql.spi.query.Staging.Outline;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.input.scan.SourceStages.Stage;
import dev.weft.training.input.scan.WantedRows;
import dev.weft.training.source.Drawings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Decides which of a source's tables are read in {@link SourceStages}. Any plan gives the same rows, so a wrong estimate costs only time or room.
 *
 * @param heldBytes what the whole source would hold
 * @param partsWanted about how many parts its scan should have, so that a fault costs little
 */
record StagePlanner(Outline outline, double heldBytes, double heldBytesMax, int partsWanted) {
    /** Copying more of the rows than this costs about what joining them all does. */
    private static final double CHOSEN_SHARE_MAX = 0.25;

    /** A table with less than this share of the source's bytes is simply read by the join. */
    private static final double SMALL_SHARE = 0.02;

    /** A join is large unless the id's table has this many times the rows of each partner. */
    private static final int ROWS_OF_A_PARTNER = 8;

    private static final int BUCKETS_MAX = 1024;

    /** Tests set this, to have stages with so many buckets wherever they can be had, or none at all with 0. */
    static final int FIXED_BUCKETS = Integer.getInteger("weft.stage-buckets", -1);

    /**
     * The rows of the id's table, if choosing among them first would spare a large join or grouping. It goes by no bytes, since it decides a model's bits.
     *
     * @param tableRows of a branch, exactly
     */
    static long rowsBeforeJoins(Outline outline, WantedRows wanted, IntToDoubleFunction tableRows) {
        return (long) outline.choices().stream()
                .filter(choice -> wanted.canBeChosenBy(knownTo(choice, wanted)))
                .filter(choice -> choice.grouped()
                        || outline.links().stream()
                                .anyMatch(link -> link.from() == choice.branch()
                                        && ROWS_OF_A_PARTNER * tableRows.applyAsDouble(link.to())
                                                >= tableRows.applyAsDouble(link.from())))
                .mapToDouble(choice -> tableRows.applyAsDouble(choice.branch()))
                .min()
                .orElse(0);
    }

    private static List<String> knownTo(Choice choice, WantedRows wanted) {
        return choice.known().stream().map(wanted.columns()::get).toList();
    }

    /** What no estimate changes. */
    static String digestOf(Outline outline) {
        return Drawings.nameOf(
                outline.branches().stream()
                        .map(branch -> branch.tables() + " " + branch.types())
                        .toList(),
                outline.links(),
                outline.partitions());
    }

    /** Chooses rows of the id's table, and then takes from each other large table the rows that these join. */
    Optional<SourceStages> drawingFirst(WantedRows wanted) {
        ToDoubleFunction<Choice> share = choice -> wanted.share(knownTo(choice, wanted));
        return positionOfLeast(
                        outline.choices(),
                        Comparator.comparingDouble(share)
                                .thenComparingDouble(choice ->
                                        outline.branches().get(choice.branch()).tableRows()))
                .filter(best -> FIXED_BUCKETS < 0
                        ? share.applyAsDouble(outline.choices().get(best)) <= CHOSEN_SHARE_MAX
                        : FIXED_BUCKETS > 0)
                .map(best -> plan(
                        Optional.of(best), share.applyAsDouble(outline.choices().get(best))));
    }

    /** Copies all rows of the tables that have the best key, by its hash. */
    Optional<SourceStages> partitioned() {
        return Optional.of(plan(Optional.empty(), 1)).filter(plan -> plan.buckets() > 1);
    }

    private SourceStages plan(Optional<Integer> choice, double share) {
        Map<Integer, Integer> linksTo = new HashMap<>();
        Set<Integer> staged = new LinkedHashSet<>();
        choice.ifPresent(
                own -> staged.addAll(followLinks(outline.choices().get(own).branch(), linksTo)));

        Optional<Integer> best =
                positionOfLeast(outline.partitions(), Comparator.comparingDouble(branches -> -bytesOf(branches)));
        List<Integer> keyed = best.map(outline.partitions()::get).orElse(List.of());
        // Nothing is known of the copies when their joins are planned, so any side must fit.
        double held = share * Math.max(heldBytes, bytesOf(keyed));
        double wanted =
                FIXED_BUCKETS < 0 ? Math.max(Math.ceil(held / heldBytesMax), share * partsWanted) : FIXED_BUCKETS;
        int buckets = keyed.isEmpty() ? 1 : Math.clamp((long) wanted, 1, BUCKETS_MAX);
        if (buckets > 1) {
            staged.addAll(keyed);
        }
        List<Stage> stages = new ArrayList<>();
        for (int number : staged) {
            Branch branch = outline.branches().get(number);
            stages.add(new Stage(
                    number,
                    branch.tables(),
                    branch.divisible() ? Math.max(1, (int) Math.ceil(partsWanted * branch.bytes() / allBytes())) : 1,
                    choice.filter(_ -> stages.isEmpty()),
                    Optional.ofNullable(linksTo.get(number)),
                    linksTo.values().stream()
                            .filter(link -> outline.links().get(link).from() == number)
                            .sorted()
                            .toList(),
                    best.filter(_ -> buckets > 1 && keyed.contains(number))));
        }
        return new SourceStages(digestOf(outline), stages, buckets, List.of());
    }

    /** The branches that can be reached from one, the nearest first. */
    private List<Integer> followLinks(int first, Map<Integer, Integer> linksTo) {
        List<Integer> reached = new ArrayList<>(List.of(first));
        for (int next = 0; next < reached.size(); next++) {
            for (int number = 0; number < outline.links().size(); number++) {
                Link link = outline.links().get(number);
                if (link.from() == reached.get(next) && !reached.contains(link.to()) && needsStage(link, reached)) {
                    reached.add(link.to());
                    linksTo.put(link.to(), number);
                }
            }
        }
        return reached;
    }

    /** A small table has one too if it leads on to a large one, or has enough rows to make an id busy, since only a stage counts its keys. */
    private boolean needsStage(Link link, List<Integer> reached) {
        double rowsOfIds = outline.branches().get(reached.getFirst()).tableRows();
        return isLarge(link.to())
                || (!link.merged() && outline.branches().get(link.to()).tableRows() > Math.sqrt(rowsOfIds))
                || outline.links().stream()
                        .anyMatch(
                                next -> next.from() == link.to() && !reached.contains(next.to()) && isLarge(next.to()));
    }

    private boolean isLarge(int branch) {
        return bytesOf(List.of(branch)) >= SMALL_SHARE * allBytes();
    }

    /** The values that a scan reads of the tables. Each slice reads those that have no stage. */
    double bytesRead(SourceStages plan) {
        double staged = bytesOf(plan.stages().stream().map(Stage::branch).toList());
        return staged + plan.buckets() * (allBytes() - staged);
    }

    private double allBytes() {
        return Math.max(
                1, outline.branches().stream().mapToDouble(Branch::bytes).sum());
    }

    private double bytesOf(Collection<Integer> branches) {
        return branches.stream()
                .map(outline.branches()::get)
                .mapToDouble(Branch::bytes)
                .sum();
    }

    private static <T> Optional<Integer> positionOfLeast(List<T> all, Comparator<T> order) {
        return IntStream.range(0, all.size()).boxed().min(Comparator.comparing(all::get, order));
    }
}
