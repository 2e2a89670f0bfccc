package dev.weft.training.input.scan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.primitives.Longs;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.Strata;
import dev.weft.training.input.order.Window;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.scoring.Scorers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What every node of a scan is told.
 *
 * @param id unguessable, and new for every attempt
 * @param gateway the id of the member that will ask for the result
 */
public record SourceScan(String id, String gateway, Task task) {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
    @JsonSubTypes({
        @Type(Survey.class),
        @Type(SourceScan.Stage.class),
        @Type(Draw.class),
        @Type(Gather.class),
        @Type(SourceScan.Sample.class)
    })
    public sealed interface Task {
        /** The names of the columns to read, in the order in which the rows must have them. */
        List<String> columns();

        /** Whether the task needs only the hashes of most rows. */
        default boolean encodesFewRows() {
            return false;
        }

        /** Is present if the task tells the sides of a holdout apart. */
        default Optional<Holdout> holdout() {
            return Optional.empty();
        }

        /** Is present if the task must be given just these rows. */
        default Optional<WantedRows> sample() {
            return Optional.empty();
        }

        /** Is present if the task comes out the same with these rows as with any more. */
        default Optional<WantedRows> wantedRows() {
            return sample();
        }

        /** All that must be the same for the pieces of two scans to fit together. */
        default Object identity() {
            return this;
        }

        /** The task for a scan's next piece, once so many held-out rows have been seen. */
        default Task after(long heldOut) {
            return this;
        }
    }

    /**
     * Sets rows aside for another task, in one of its {@link SourceStages}.
     *
     * @param keys the parts of a {@link KeyFilter}
     */
    public record Stage(Task of, int slots, Optional<List<FileRef>> keys) implements Task {
        @Override
        public List<String> columns() {
            return of.columns();
        }

        @Override
        public boolean encodesFewRows() {
            return of.encodesFewRows();
        }

        @Override
        public Optional<WantedRows> wantedRows() {
            return of.wantedRows();
        }
    }

    /**
     * Profiles the columns.
     *
     * @param marked whether the query also has the column {@link ModelDefinition#HELD_OUT}
     */
    public record Survey(ColumnRoles roles, Optional<Holdout> holdout, boolean marked, Optional<WantedRows> sample)
            implements Task {
        @Override
        public List<String> columns() {
            return Stream.concat(
                            roles.columns().stream().map(SourceColumn::name),
                            Stream.of(ModelDefinition.HELD_OUT).filter(_ -> marked))
                    .toList();
        }

        @Override
        public Object identity() {
            return identityOfStages(this);
        }
    }

    /** Of a survey and of a sample only the stages are kept, so either can go on from the other's. */
    private static Object identityOfStages(Task task) {
        return List.of(task.columns(), task.sample(), task.encodesFewRows());
    }

    /** Which rows of a query are held out, unless a share decides that. */
    public enum Split {
        NONE,
        ALL,

        /** Those that have 1 in the column {@link ModelDefinition#HELD_OUT}, which is no part of the row. */
        BY_COLUMN
    }

    /**
     * The first scan of a {@link Pass}. It takes every row for a first copy, counts it, and spools it or hands it on as held out.
     *
     * @param hashBuckets among how many buckets the hashes of the rows are kept, or 0 if they are not needed
     * @param counted is present if it also counts the rows and values that do not fit the encoding, among those with these ids
     * @param census matters only if the rows are drawn by their ids
     */
    public record Draw(
            Encoding encoding,
            Split split,
            Examples examples,
            Optional<OfHeldOut> heldOut,
            int hashBuckets,
            Optional<IdRange> counted,
            DrawById.Census census)
            implements Task {
        /** A draw counts as few rows up to one in this many. With a larger share, nearly every page has one of them. */
        private static final int FEW_IS_ONE_IN = 8;

        /** Whether it scores all held-out rows, and takes no sample. */
        boolean onlyScores() {
            return !heldOut.stream().allMatch(Hold.class::isInstance);
        }

        Draw with(OfHeldOut other) {
            return new Draw(encoding, split, examples, Optional.of(other), hashBuckets, counted, census);
        }

        Draw with(DrawById.Census other) {
            return new Draw(
                    encoding,
                    split,
                    examples,
                    heldOut,
                    hashBuckets,
                    counted.map(ids -> other.trained() ? IdRange.sample(0) : ids),
                    other);
        }

        @Override
        public Optional<Holdout> holdout() {
            return Holdout.of(encoding);
        }

        @Override
        public Optional<WantedRows> wantedRows() {
            return DrawById.of(encoding).flatMap(rules -> rules.wantedBy(this));
        }

        @Override
        public Task after(long seen) {
            return heldOut.orElse(null) instanceof Hold hold && !hold.byId ? with(hold.amongAtLeast(seen)) : this;
        }

        @Override
        public boolean encodesFewRows() {
            return (examples.payload == Payload.ID || examples.share * FEW_IS_ONE_IN <= 1) && !onlyScores();
        }

        @Override
        public List<String> columns() {
            return split == Split.BY_COLUMN
                    ? Stream.concat(encoding.columns().stream(), Stream.of(ModelDefinition.HELD_OUT))
                            .toList()
                    : encoding.columns();
        }
    }

    /**
     * The training rows that a draw spools.
     *
     * @param windows one for each stratum, or none if the rows are only counted
     * @param share of all rows that they are expected to hold
     * @param examplesMax a node that sees more than this only counts the rest: the scan rested on a wrong estimate
     * @param keyCounters the sizes of its {@link KeyCounts}, or none if it counts no keys
     */
    public record Examples(
            Payload payload,
            Strata strata,
            List<Window> windows,
            double share,
            Portions portions,
            long examplesMax,
            List<Integer> keyCounters) {
        public static final Examples NONE =
                new Examples(Payload.EXAMPLE, Strata.ONE, List.of(), 0, Portions.WHOLE_ROWS, 0, List.of());

        /** A spool has the segments of one stratum after those of another. */
        public int firstSlotOf(int stratum) {
            int slots = 0;
            for (int before = 0; before < stratum; before++) {
                slots += windows.get(before).size();
            }
            return slots;
        }

        public int slots() {
            return firstSlotOf(windows.size());
        }
    }

    /**
     * The second scan of a pass, which keeps all copies of the rows that it needs, in so many buckets. If those are too many for the nodes' disks,
     * it takes several rounds, each of which covers the examples in some of the draw's buckets of hashes.
     *
     * @param examples whether it keeps the draw's examples again, together with their strays
     * @param heldOut is present if it does the draw's work on held-out rows again
     */
    public record Gather(
            Draw draw,
            List<StrayRows.Stored> strays,
            boolean examples,
            Optional<OfHeldOut> heldOut,
            int round,
            int rounds,
            int buckets)
            implements Task {
        /** Any filters of the same strays will do, since their mistakes change nothing. */
        @Override
        public Object identity() {
            return List.of(draw, examples, heldOut, round, rounds, buckets);
        }

        boolean covers(int hashBucket) {
            return examples && hashBucket % rounds == round;
        }

        @Override
        public Optional<Holdout> holdout() {
            return draw.holdout();
        }

        @Override
        public boolean encodesFewRows() {
            return draw.encodesFewRows();
        }

        @Override
        public List<String> columns() {
            return draw.columns();
        }
    }

    /** What a pass does with the held-out rows. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
    @JsonSubTypes({@Type(SourceScan.Hold.class), @Type(Validate.class), @Type(SourceScan.Compare.class)})
    public sealed interface OfHeldOut {}

    /** Keeps the rows of lowest rank. */
    public sealed interface Lowest {
        int rows();

        default int strata() {
            return 1;
        }

        /** So many of each stratum's lowest are among the rows, however rare it is. Together they are at most a quarter of those. */
        default int rowsOfEachStratum() {
            return strata() == 1 ? 0 : rows() / 4 / strata();
        }

        /** One more rank is kept of each, since only the first that is left out tells without bias for how many rows the others stand. */
        default int ranksOfEachStratum() {
            return rowsOfEachStratum() == 0 ? 0 : rowsOfEachStratum() + 1;
        }
    }

    /**
     * Keeps a sample of at most so many different rows, of either side and with or without a label.
     *
     * @param wanted by column, the categories and terms whose rows come before all others
     */
    public record Sample(
            List<String> columns,
            Map<String, Set<String>> wanted,
            int rows,
            Optional<WantedRows> sample,
            boolean encodesFewRows)
            implements Lowest, Task {
        @Override
        public Object identity() {
            return identityOfStages(this);
        }
    }

    /**
     * Keeps a sample of at most so many held-out rows, in which each class has its part. Each node must keep all the rows that may turn out
     * to be among the lowest, and read their vectors. Few need be, if it is known how many there are.
     *
     * @param strata how many classes there are, or 1
     * @param expectedRows how many are held out
     * @param ofClasses how many of those each class has. There are none until a scan has counted them
     * @param surplus a scan looks among this many times the rows that it wants
     * @param byId whether ranks go by ids. The ranks to look at must then be known beforehand, so {@code ofClasses} begins with a guess
     */
    public record Hold(
            int strata, long seed, int rows, double expectedRows, List<Long> ofClasses, double surplus, boolean byId)
            implements Lowest, OfHeldOut {
        /** So many more are looked at, since a few rows can be far from where they are expected. */
        private static final int SPARE_ROWS = 10;

        /** Keeps the ranks unrelated to the split and to the order of the examples, which come from the same hashes. */
        static final long SALT = 0x7261_6E6BL;

        public static Hold of(Encoding encoding, int rows) {
            List<Long> guess = DrawById.of(encoding).map(DrawById::heldOutGuess).orElse(List.of());
            return new Hold(
                    DrawCounts.classesOf(encoding),
                    encoding.holdout().map(Holdout::seed).orElse(Holdout.COMMON_SEED),
                    rows,
                    (double) Math.max(
                            encoding.rows() - encoding.trainingRows(),
                            guess.stream().mapToLong(Long::longValue).sum()),
                    guess,
                    2,
                    encoding.isDrawnById());
        }

        Hold amongAtLeast(long seen) {
            return new Hold(strata, seed, rows, Math.max(expectedRows, (double) seen), ofClasses, surplus, byId);
        }

        Hold knowing(long[] counted) {
            return new Hold(
                    strata,
                    seed,
                    rows,
                    (double) Arrays.stream(counted).sum(),
                    Longs.asList(counted),
                    2 * surplus,
                    byId);
        }

        /** @param name see {@link RowHashes#ofCopy} */
        long rankOf(long name) {
            return RowHashes.combine(RowHashes.combine(SALT, seed), name);
        }

        /** The ids whose ranks are looked at in a class. Ranks are signed, so the lowest begin halfway round. */
        IdRange idsOf(int stratum) {
            long length = ((rankMax(stratum) - Long.MIN_VALUE) >>> Integer.SIZE) + 1;
            // Classes of nearly equal sizes get the same range.
            long rounded = Math.min(IdRange.ALL, strata > 2 ? 2 * Long.highestOneBit(length) : length);
            return new IdRange(RowHashes.combine(SALT, seed), IdRange.ALL / 2, rounded);
        }

        /** The highest rank that is looked at in a class that has been counted. */
        long rankMax(int stratum) {
            return rankMax(stratum, 0, 0);
        }

        /** The highest rank that is looked at in a class, of which a node has seen so many rows among so many. */
        long rankMax(int stratum, long seen, long among) {
            // A class is taken for rarer than it looks, since one node's rows need not be like the others.
            double ofClass = ofClasses.isEmpty()
                    ? expectedRows * Math.max(0, seen - 3 * Math.sqrt((double) seen)) / among / 2
                    : ofClasses.get(stratum);
            double forClass = rowsOfEachStratum() == 0 ? 0 : (rowsOfEachStratum() + SPARE_ROWS) / ofClass;
            return (long) ((2 * surplus * Math.max((rows + SPARE_ROWS) / expectedRows, forClass) - 1) * 0x1p63);
        }
    }

    /** Scores the held-out rows. */
    public record Validate(Scorers.Subject subject) implements OfHeldOut {}

    /** Scores the held-out rows with two versions. */
    public record Compare(Scorers.Subject subject, Scorers.Subject rival) implements OfHeldOut {}

    /** What is spooled of a row. */
    public enum Payload {
        /** The row's label and features, in their {@link ExampleFormat}. */
        EXAMPLE,
        /** A byte that is 1 unless the id is NULL, and then the id's text. */
        ID
    }
}
