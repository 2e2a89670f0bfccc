package dev.weft.training.input.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.EncodingFitter;
import dev.weft.training.encoding.fit.SplitProfile;
import dev.weft.training.input.Feeds.Fitted;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.scan.IdSpread;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SurveyResult;
import dev.weft.training.input.scan.WantedRows;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.StatementDrawings;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Fits an encoding to a source. Where that has large joins and its id comes from one table, a sample of the ids will do, and the model's
 * rows are from then on drawn by their ids. See journal/drawing-before-the-join.md.
 */
final class SourceFitter {
    /** A larger sample than one in two to this power saves too little. */
    private static final int SAMPLE_BITS_MIN = 3;

    /** A smaller one would cost as much, since all of the tables are read anyway. */
    private static final int SAMPLE_BITS_MAX = 8;

    /** A source has fewer rows than the table of its ids. If it has so many times fewer, a larger sample is taken. */
    private static final int SAMPLE_SHORTFALL_MAX = 4;

    private final ClusterNode node;
    private final ScanRunner scans;
    private final SourceEngine engine;
    private final FrozenQuery source;
    private final Optional<FrozenQuery> marked;
    private final EncodingOptions options;
    private final Optional<Holdout> holdout;
    private final StatementDrawings ofSample;
    private final ColumnRoles roles;
    private long lastStart;

    SourceFitter(
            ClusterNode node,
            ScanRunner scans,
            SourceEngine engine,
            FrozenQuery source,
            Optional<FrozenQuery> marked,
            EncodingOptions options,
            Optional<Holdout> holdout,
            StatementDrawings ofSample) {
        this.node = node;
        this.scans = scans;
        this.engine = engine;
        this.source = source;
        this.marked = marked;
        this.options = options;
        this.holdout = holdout;
        this.ofSample = ofSample;
        roles = ColumnRoles.assign(engine.columns(source), options);
    }

    Fitted fit() {
        return surveyed().get();
    }

    /** Gives the fit, or what makes it with another scan, which must wait until this one's memory is free. */
    private Supplier<Fitted> surveyed() {
        try {
            Optional<Supplier<Fitted>> sampled = fittedToSample(firstSampleBits());
            if (sampled.isPresent()) {
                return sampled.get();
            }
        } catch (IdSpread.Uneven _) {
            // No sample of these ids is like the whole.
        }
        return fittedToAllRows(false);
    }

    private Supplier<Fitted> fittedToAllRows(boolean drawnById) {
        lastStart = node.clock().nanos();
        try (SurveyResult whole = surveyed(scans, survey(Optional.empty()))) {
            return fitted(whole.profile(), Optional.empty(), drawnById, secondsOfLastScan());
        }
    }

    private int firstSampleBits() {
        boolean mayBeLarge = source.attached().isPresent() || bitsFor(engine.storedRows(source)) >= SAMPLE_BITS_MIN;
        return roles.id() >= 0 && mayBeLarge
                ? bitsFor(engine.rowsBeforeJoins(
                        marked.orElse(source),
                        surveyOf(Optional.empty(), List.of(WantedRows.Band.of(IdRange.sample(0))))))
                : 0;
    }

    private static int bitsFor(long rows) {
        return Math.min(SAMPLE_BITS_MAX, IdRange.bitsFor(rows, IdRange.SAMPLE_ROWS));
    }

    private Optional<Supplier<Fitted>> fittedToSample(int bits) {
        if (bits < SAMPLE_BITS_MIN) {
            return Optional.empty();
        }
        IdRange ids = IdRange.sample(bits);
        long rows;
        lastStart = node.clock().nanos();
        // The stages of an earlier sample would spoil the timing, from which jobs are forecast.
        scans.keepingIn(ofSample, "").forget();
        try (SurveyResult sample = keptIn(ofSample, survey(Optional.of(WantedRows.with(id(), ids))))) {
            SplitProfile profile = sample.profile();
            // The copies of a row without an id have sides of their own, which only a count of all rows can tell.
            if (!profile.hasFewRowsForAnId() || (holdout.isPresent() && profile.hasNullIds())) {
                return Optional.empty();
            }
            rows = profile.rows();
            if (rows >= IdRange.SAMPLE_ROWS / SAMPLE_SHORTFALL_MAX) {
                sample.ids().requireClearlyEven(rows * ids.oneIn());
                double seconds = secondsOfLastScan();
                return Optional.of(
                        lookBeyond(profile, ids)
                                ? fitted(profile, Optional.of(ids), true, seconds)
                                : () -> fittedToAllRows(true).get());
            }
        }
        return fittedToSample(bitsFor(rows * ids.oneIn()));
    }

    /**
     * Adds the classes that a sample lacks, and returns whether it misses no heavy rows that matter. Usually the id's table shows that there are
     * neither, and nothing else is read.
     */
    private boolean lookBeyond(SplitProfile sample, IdRange ids) {
        Optional<PredictionTarget.Classes> found =
                sample.classes().filter(classes -> !(classes.type().equals("boolean") && classes.width() == 2));
        List<WantedRows.Band> bands = Stream.of(
                        found.map(_ -> WantedRows.Band.ofOtherClasses()),
                        sample.meanWeight().map(WantedRows.Band::ofHeavyRows))
                .flatMap(Optional::stream)
                .toList();
        if (bands.isEmpty()) {
            return true;
        }
        try (var drawn = new StatementDrawings(0);
                SurveyResult rest = keptIn(drawn, surveyOf(found, bands))) {
            found.ifPresent(_ -> sample.addClassesOf(rest.profile()));
            return sample.meanWeight().isEmpty() || sample.weighsLikeItsSource(rest.profile(), ids.oneIn());
        }
    }

    private SourceScan.Survey surveyOf(Optional<PredictionTarget.Classes> classes, List<WantedRows.Band> bands) {
        Optional<String> weight = roles.weight() < 0
                ? Optional.empty()
                : Optional.of(roles.columns().get(roles.weight()).name());
        return survey(Optional.of(new WantedRows(id(), classes, Optional.empty(), weight, bands)));
    }

    private double secondsOfLastScan() {
        return (node.clock().nanos() - lastStart) / 1e9 - SamplingCosts.SECONDS_OF_A_COLD_START;
    }

    private Supplier<Fitted> fitted(SplitProfile profile, Optional<IdRange> sample, boolean drawnById, double seconds) {
        int cores = node.membership().alive().stream()
                .filter(Member::takesWork)
                .mapToInt(Member::cores)
                .sum();
        long oneIn = sample.map(IdRange::oneIn).orElse(1L);
        profile.standFor(oneIn);
        var fitter = new EncodingFitter(
                profile,
                options,
                (column, limit) -> engine.commonValues(source, roles, holdout, sample, column, limit));
        Optional<EncodingOptions> others = fitter.optionsForAnotherScan();
        if (others.isPresent()) {
            return new SourceFitter(node, scans, engine, source, marked, others.get(), holdout, ofSample)::fit;
        }
        Encoding found = fitter.encoding(engine.storedRows(source));
        Encoding split =
                holdout.map(share -> profile.alike().split(found, share)).orElse(found);
        RowCounts leftOut = profile.leftOut().counts();
        var fitted = new Fitted(
                !drawnById
                        ? split
                        : split.drawnById(new Encoding.IdSample(
                                oneIn,
                                profile.rowsOfClasses(oneIn),
                                (double) leftOut.rows() / profile.rows(),
                                profile.meanWeight())),
                leftOut.times(oneIn),
                Math.max(0, seconds) * cores);
        return () -> fitted;
    }

    /** A sample's work is nearly all in its stages, which are kept. */
    private SurveyResult keptIn(StatementDrawings drawn, SourceScan.Survey task) {
        return drawn.persistently(() -> surveyed(scans.keepingIn(drawn, ""), task));
    }

    private SurveyResult surveyed(ScanRunner runner, SourceScan.Survey task) {
        var survey = new SurveyResult(roles);
        try (ScanResult scan = runner.run(marked.orElse(source), task)) {
            survey.gather(scan);
            return survey;
        } catch (RuntimeException e) {
            survey.close();
            throw e;
        }
    }

    private SourceScan.Survey survey(Optional<WantedRows> sample) {
        return new SourceScan.Survey(roles, holdout, marked.isPresent(), sample);
    }

    private String id() {
        return roles.columns().get(roles.id()).name();
    }
}
