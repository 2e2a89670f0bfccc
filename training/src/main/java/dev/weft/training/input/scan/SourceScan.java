package dev.weft.training.input.scan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.Window;
import dev.weft.training.scoring.Scorers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
        @Type(Count.class),
        @Type(SourceScan.Repeats.class),
        @Type(Draw.class),
        @Type(Gather.class),
        @Type(Validate.class),
        @Type(SourceScan.Compare.class),
        @Type(SourceScan.Census.class),
        @Type(SourceScan.Sample.class),
        @Type(SourceScan.Hold.class)
    })
    public sealed interface Task {
        /** The names of the columns to read, in the order in which the rows must have them. */
        List<String> columns();

        /** Whether the task needs only the hashes of most rows. */
        default boolean encodesFewRows() {
            return false;
        }

        /** Is present if the task must tell the copies of a row from each other. */
        default Optional<CopyNumbering> numbering() {
            return Optional.empty();
        }

        /** Is present if the task tells the sides of a holdout apart. */
        default Optional<Holdout> holdout() {
            return numbering().flatMap(CopyNumbering::holdout);
        }

        /** All that must be the same for the pieces of two scans to fit together. */
        default Object identity() {
            return this;
        }

        /** The task for a scan's next piece, once so many rows have been read. */
        default Task after(long rowsRead) {
            return this;
        }
    }

    /** Profiles the columns. */
    public record Survey(ColumnRoles roles, Optional<Holdout> holdout) implements Task {
        @Override
        public List<String> columns() {
            return roles.columns().stream().map(SourceColumn::name).toList();
        }
    }

    /** Counts the rows that can be trained on. */
    public record Count(Encoding encoding) implements Task {
        @Override
        public Optional<CopyNumbering> numbering() {
            return CopyNumbering.forSides(encoding);
        }

        @Override
        public boolean encodesFewRows() {
            return true;
        }

        @Override
        public List<String> columns() {
            return encoding.columns();
        }
    }

    /** Keeps the hashes of the rows whose numbers matter, in so many buckets, to find the {@link RepeatedHashes}. */
    public record Repeats(CopyNumbering of, int buckets) implements Task {
        @Override
        public Optional<Holdout> holdout() {
            return of.holdout();
        }

        @Override
        public boolean encodesFewRows() {
            return true;
        }

        @Override
        public List<String> columns() {
            return of.columns();
        }
    }

    /** Finds how well all rows fit an encoding. */
    public record Census(Encoding encoding) implements Task {
        @Override
        public boolean encodesFewRows() {
            return true;
        }

        @Override
        public List<String> columns() {
            return encoding.columns();
        }
    }

    /**
     * Spools the rows whose home is in a window.
     *
     * @param hashBuckets among how many buckets the hashes of all rows are kept, or 0 if they are not needed
     * @param rowsMax a node that sees more examples than this only counts the rest: the scan rested on a wrong estimate
     * @param counting whether it also counts the rows and values that do not fit the encoding
     * @param keyCounters the sizes of its {@link KeyCounts}, or none if it counts no keys
     */
    public record Draw(
            Encoding encoding,
            Payload payload,
            Window window,
            Portions portions,
            int hashBuckets,
            long rowsMax,
            boolean counting,
            List<Integer> keyCounters)
            implements Task {
        /** A draw counts as few rows up to one in this many. With a larger share, nearly every page has one of them. */
        private static final int FEW_IS_ONE_IN = 8;

        @Override
        public Optional<CopyNumbering> numbering() {
            return CopyNumbering.forSides(encoding);
        }

        @Override
        public boolean encodesFewRows() {
            return payload == Payload.ID || window.share() * FEW_IS_ONE_IN <= 1;
        }

        @Override
        public List<String> columns() {
            return encoding.columns();
        }
    }

    /**
     * Keeps the rows of a draw again, together with its strays, in so many buckets. If those are too many for the nodes' disks, it
     * takes several rounds, each of which covers some of the draw's buckets of hashes.
     */
    public record Gather(Draw draw, List<StrayRows.Stored> strays, int round, int rounds, int buckets) implements Task {
        public Gather {
            strays = strays.stream()
                    .filter(filter -> filter.bucket() % rounds == round)
                    .toList();
        }

        /** Any filters of the same strays will do, since their mistakes change nothing. */
        @Override
        public Object identity() {
            return List.of(draw, round, rounds, buckets);
        }

        boolean covers(int hashBucket) {
            return hashBucket % rounds == round;
        }

        @Override
        public Optional<CopyNumbering> numbering() {
            return draw.numbering();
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

    /** Keeps the rows of lowest rank. */
    public sealed interface Lowest extends Task {
        int rows();

        default int strata() {
            return 1;
        }

        /** So many of each stratum's lowest are among the rows, however rare it is. Together they are at most a quarter of those. */
        default int rowsOfEachStratum() {
            return strata() == 1 ? 0 : rows() / 4 / strata();
        }
    }

    /**
     * Keeps a sample of at most so many different rows, of either side and with or without a label.
     *
     * @param wanted by column, the categories and terms whose rows come before all others
     */
    public record Sample(List<String> columns, Map<String, Set<String>> wanted, int rows) implements Lowest {

        @Override
        public boolean encodesFewRows() {
            return true;
        }
    }

    /**
     * Keeps a sample of at most so many held-out rows, in which each class has its part. Each node must keep all the rows that may turn out
     * to be among the lowest, and read their vectors. Few need be, if it is known how many there are.
     *
     * @param expectedRows how many are held out
     * @param ofClasses how many of those each class has. There are none until a scan has counted them
     * @param surplus a scan looks among this many times the rows that it wants
     */
    public record Hold(
            Encoding encoding, long seed, int rows, double expectedRows, List<Long> ofClasses, double surplus)
            implements Lowest {
        /** So many more are looked at, since a few rows can be far from where they are expected. */
        private static final int SPARE_ROWS = 10;

        public Hold(Encoding encoding, long seed, int rows, double expectedRows) {
            this(encoding, seed, rows, expectedRows, List.of(), 2);
        }

        /** Under a condition all rows that are read are held out, though many may still lack their labels. */
        @Override
        public Task after(long rowsRead) {
            return encoding.holdout().isPresent() || !ofClasses.isEmpty()
                    ? this
                    : new Hold(encoding, seed, rows, Math.max(expectedRows, rowsRead / 8.0), ofClasses, surplus);
        }

        Hold knowing(List<Long> counted) {
            return new Hold(
                    encoding,
                    seed,
                    rows,
                    (double) counted.stream().mapToLong(Long::longValue).sum(),
                    counted,
                    2 * surplus);
        }

        @Override
        public int strata() {
            return encoding.target().orElse(null) instanceof PredictionTarget.Classes classes ? classes.width() : 1;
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

        @Override
        public Optional<CopyNumbering> numbering() {
            return Optional.of(CopyNumbering.of(encoding));
        }

        @Override
        public boolean encodesFewRows() {
            return true;
        }

        @Override
        public List<String> columns() {
            return encoding.columns();
        }
    }

    /** Scores the held-out rows. */
    public record Validate(Scorers.Subject subject, List<String> columns, Optional<CopyNumbering> numbering)
            implements Task {}

    /** Scores the held-out rows with two versions. */
    public record Compare(
            Scorers.Subject subject, Scorers.Subject rival, List<String> columns, Optional<CopyNumbering> numbering)
            implements Task {}

    /** What is spooled of a row. */
    public enum Payload {
        /** The row's label and features, in their {@link ExampleFormat}. */
        EXAMPLE,
        /** A byte that is 1 unless the id is NULL, and then the id's text. */
        ID
    }
}
