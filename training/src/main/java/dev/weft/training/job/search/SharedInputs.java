package dev.weft.training.job.search;

import com.google.common.base.Suppliers;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Machine;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Searches;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.ScoringNodes;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;

/** The one feed and the one sample of held-out rows that all of a search's trials use. */
final class SharedInputs implements AutoCloseable {
    /** A search of some time is expected to read at most so many rows a second in one trial. Should it read more, it scans again. */
    private static final double ROWS_PER_SECOND_MAX = 3e5;

    /** Training on a row takes about 6 operations for each weight, and a weight has about 12 bytes of state. */
    private static final double FLOPS_PER_STATE_BYTE = 0.5;

    private final Job job;
    private final Store store;
    private final Function<FeedSpec, Feed> feeds;
    private final Supplier<Long> rowsExpected;
    private Optional<Feed> byRow = Optional.empty();
    private boolean closed;

    SharedInputs(Job job, Store store, Function<FeedSpec, Feed> feeds, ClusterPlanner planner) {
        this.job = job;
        this.store = store;
        this.feeds = feeds;
        this.rowsExpected = Suppliers.memoize(
                () -> Searches.rowsOf(job).orElseGet(() -> rowsInTime(job, planner)) + largestBatch(job));
    }

    private static long rowsInTime(Job job, ClusterPlanner planner) {
        double flops = planner.machines(0).stream().mapToDouble(Machine::flops).sum();
        double flopsPerRow = FLOPS_PER_STATE_BYTE
                * ArithmeticProfile.of(job.recipe().orElseThrow().model().program())
                        .stateBytes();
        long seconds = Duration.between(
                        job.terms().startedAt(), job.terms().deadline().orElseThrow())
                .toSeconds();
        return (long) (seconds * Math.min(ROWS_PER_SECOND_MAX, flops / flopsPerRow));
    }

    private static long largestBatch(Job job) {
        return job.search().orElseThrow().trials().stream()
                .mapToLong(trial -> Searches.batchSizeOf(job, trial))
                .max()
                .orElseThrow();
    }

    /** Samples the rows that all rounds are expected to need. */
    void sample() {
        var _ = byRow().spool(1, rowsExpected.get());
    }

    /** Frees the spools that end before a row, which the slowest trial has passed. */
    void releaseBefore(long row) {
        opened().ifPresent(feed -> feed.releaseBefore(row));
    }

    /** The feed of a trial's job. Only the search frees its spools. */
    Feed feedOf(FeedSpec trial) {
        return new Feed() {
            @Override
            public Spool spool(long from, long until) {
                return spool(trial.batchSize(), from, until);
            }

            @Override
            public Spool spool(int batchSize, long from, long until) {
                long expected = Math.ceilDiv(rowsExpected.get(), batchSize);
                return byRow().spool(batchSize, from, from <= expected ? expected : Math.max(until, 2 * from));
            }

            @Override
            public void discard(Spool spool) {
                opened().ifPresent(feed -> feed.discard(spool));
            }

            @Override
            public void releaseBefore(long iteration) {}

            @Override
            public SamplingTally tally() {
                return opened().map(Feed::tally).orElse(SamplingTally.NONE);
            }

            @Override
            public Optional<RowCounts> counts() {
                return opened().flatMap(Feed::counts);
            }

            @Override
            public Optional<DrawnRows> drawnBefore(long position) {
                return opened().flatMap(feed -> feed.drawnBefore(position));
            }

            @Override
            public void close() {}
        };
    }

    /** A validator that uses the search's rows, where a job would draw its own. Those would be the same. */
    record SharedRows(Validator validator, Supplier<Optional<FileRef>> rows) implements Validator {
        @Override
        public Validator scoringOn(ScoringNodes nodes) {
            return new SharedRows(validator.scoringOn(nodes), rows);
        }

        @Override
        public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
            return validator.heldOutRows(
                    recipe, drawn.or(() -> rows.get().map(file -> new Version.HeldOut(file, Optional.empty()))), lease);
        }

        @Override
        public boolean areLost(FileRef drawn) {
            return validator.areLost(drawn);
        }

        @Override
        public float lossWithColumnsOf(Model scored, Version version, FileRef drawn, FileRef others) {
            return validator.lossWithColumnsOf(scored, version, drawn, others);
        }

        @Override
        public boolean lackFeaturesOf(Model model, FileRef drawn) {
            return validator.lackFeaturesOf(model, drawn);
        }

        @Override
        public float loss(Model model, Version version, FileRef drawn) {
            return validator.loss(model, version, drawn);
        }

        @Override
        public float lossOfSharedConstant(Model model, FileRef drawn, FileRef others) {
            return validator.lossOfSharedConstant(model, drawn, others);
        }

        @Override
        public float lossOfBestConstant(Model model, FileRef drawn) {
            return validator.lossOfBestConstant(model, drawn);
        }

        @Override
        public float lossOfConstant(Model model, FileRef drawn, List<Float> prediction) {
            return validator.lossOfConstant(model, drawn, prediction);
        }

        @Override
        public boolean repeatsAreObservations(Model model, FileRef drawn) {
            return validator.repeatsAreObservations(model, drawn);
        }

        @Override
        public double errorOfLoss(Scorers.Subject subject, FileRef drawn) {
            return validator.errorOfLoss(subject, drawn);
        }

        @Override
        public double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef drawn) {
            return validator.errorOfGap(one, other, drawn);
        }

        @Override
        public double errorOfGapOnAllHeldOutRows(TrainingRecipe recipe, Version version, Scorers.Subject other) {
            return validator.errorOfGapOnAllHeldOutRows(recipe, version, other);
        }

        @Override
        public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
            return validator.lossOfAllHeldOutRows(recipe, version);
        }
    }

    /** The feed itself. Its own batches have one row, so its iterations count rows. */
    private Feed byRow() {
        return opened().orElseGet(() -> open(job.recipe().orElseThrow().feedSpec(store)));
    }

    private synchronized Feed open(FeedSpec spec) {
        if (closed) {
            throw new CancellationException("The search is over");
        }
        byRow = byRow.or(() -> Optional.of(feeds.apply(spec.rowByRow())));
        return byRow.orElseThrow();
    }

    private synchronized Optional<Feed> opened() {
        return byRow;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        opened().ifPresent(Feed::close);
    }
}
