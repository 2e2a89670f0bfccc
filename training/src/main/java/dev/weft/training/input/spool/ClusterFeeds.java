package dev.weft.training.input.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingForecast;
import dev.weft.training.input.SourceWay;
import dev.weft.training.input.scan.DrawCounts;
import dev.weft.training.input.scan.Pass;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceScanner;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.StatementDrawings;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Implements {@link Feeds} on one node of a cluster. */
public final class ClusterFeeds implements Feeds {
    /** A source may have more rows than is guessed, and a spool that ends too soon costs another scan. */
    private static final double ROOM_FOR_GROWTH = 1.02;

    private final ClusterNode node;
    private final Store store;
    private final LoadedSegments segments;
    private final SourceEngine sourceEngine;
    private final SourceSizes sizes;
    private final SourceScanner scanner;
    private final ScanRunner scans;

    /** @param scratch a directory for temporary files, which vanish with the process */
    public ClusterFeeds(ClusterNode node, Store store, Scorers scorers, Path scratch, SourceEngine sourceEngine) {
        this.node = node;
        this.store = store;
        this.sourceEngine = sourceEngine;
        sizes = new SourceSizes(sourceEngine);
        scans = new ScanRunner(node, store, sourceEngine);
        try {
            segments = new LoadedSegments(store, Files.createDirectories(scratch));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create " + scratch, e);
        }
        scanner = new SourceScanner(node, store, scorers, scratch);
    }

    public ScanRunner scans() {
        return scans;
    }

    public SourceScanner scanner() {
        return scanner;
    }

    @Override
    public FrozenQuery freeze(SourceQuery query, Snapshot snapshot) {
        return sourceEngine.freeze(query, snapshot);
    }

    @Override
    public FrozenQuery lasting(FrozenQuery source, SourceQuery written, Lease lease) {
        return sourceEngine.lasting(source, written, lease);
    }

    @Override
    public Optional<TypeChange> typeChangeSince(TrainingRecipe last, FrozenQuery today) {
        return persistently(() -> sourceEngine.typeChangeSince(last, today));
    }

    @Override
    public Fitted fit(
            FrozenQuery source,
            Optional<SourceQuery> marked,
            EncodingOptions options,
            Optional<Holdout> holdout,
            StatementDrawings drawn) {
        return persistently(() -> new SourceFitter(
                        node, scans, sourceEngine, source, marked.map(source::running), options, holdout, drawn)
                .fit());
    }

    @Override
    public long countRows(FeedSpec spec, StatementDrawings drawn) {
        DrawCounts counts = persistently(() -> drawn.persistently(() -> Pass.withoutExamples(
                scans.keepingIn(drawn, ""), spec.source(), spec.encoding(), Optional.empty(), (_, _, _) -> {})));
        long rows = Arrays.stream(counts.rows()).sum();
        if (rows == 0) {
            throw new FeedException("The model's source is empty: its query returns no row with a known label");
        }
        sizes.remember(
                spec,
                SourceFigures.of(counts, spec.encoding(), sizes.guess(spec).portions()));
        return rows;
    }

    @Override
    public long countAndDraw(FeedSpec spec, long first, LongUnaryOperator iterations, StatementDrawings drawn) {
        var sampler = new SourceSampler(store, sizes, spec, SourceScan.Payload.EXAMPLE);
        long until = first - 1 + iterations.applyAsLong((long) Math.ceil(ROOM_FOR_GROWTH * sampler.rows()));
        try (Feed feed = open(spec, drawn, sampler)) {
            persistently(() -> drawn.persistently(() -> feed.spool(first, until)));
            return sampler.rowsDealt();
        }
    }

    @Override
    public LongFunction<SamplingForecast> forecast(FeedSpec spec, double scanCoreSeconds, int nodes, int cores) {
        var limits =
                new SpoolLimits(spec.encoding(), Math.max(1, sizes.guess(spec).allRows()), nodes);
        return new SamplingCosts(limits, sourceEngine.storedRows(spec.source()), scanCoreSeconds, cores)::forecast;
    }

    @Override
    public SourceWay wayOf(FeedSpec spec, long first, long iterations, int nodes) {
        var sampler = new SourceSampler(store, sizes, spec, SourceScan.Payload.EXAMPLE);
        long fitting = new SpoolLimits(spec.encoding(), sampler.rows(), nodes).rowsMax(true) / spec.batchSize();
        SourceScan.Draw draw = sampler.plan(
                spec.batchSize(),
                first,
                Math.max(1, Math.min(iterations, fitting)),
                spec.heldOut().map(sample -> SourceScan.Hold.of(spec.encoding(), sample.rows())));
        return sourceEngine.wayOf(sampler.query(), draw);
    }

    @Override
    public Feed open(FeedSpec spec, Drawings drawings) {
        return open(spec, drawings, SourceScan.Payload.EXAMPLE);
    }

    private Feed open(FeedSpec spec, Drawings drawings, SourceScan.Payload payload) {
        return open(spec, drawings, new SourceSampler(store, sizes, spec, payload));
    }

    private Feed open(FeedSpec spec, Drawings drawings, SourceSampler sampler) {
        return new SpooledFeed(store, spec, sampler, scans, drawings, () -> (int)
                node.membership().alive().stream().filter(Member::takesWork).count());
    }

    @Override
    public BatchReader reader() {
        return new SpoolReader(store, segments);
    }

    /** Rows from the last batches up to an iteration, found in what their job keeps. It runs on a gateway. */
    public RecentRows recentRows(TrainingRecipe recipe, Drawings drawings, long last) {
        FeedSpec spec = recipe.feedSpec(store);
        return new RecentRows(store, segments, open(spec, drawings), spec, recipe.after(), last);
    }

    /**
     * The id's column in one run, whose tables may have been replaced since the model was created. It runs on a
     * gateway.
     */
    public SourceColumn idColumn(FrozenQuery source, Encoding.Id id) {
        List<SourceColumn> columns = sourceEngine.columns(source);
        return ColumnRoles.checkedId(columns.get(SourceColumn.positionOf(id.column(), columns)));
    }

    /** The text of each id in a batch, found by drawing that batch again. It runs on a gateway. */
    public List<Optional<String>> ids(FeedSpec spec, long iteration) {
        if (!spec.source().isOfThisRelease()) {
            throw new FeedException(
                    "An older release trained iteration %d, and may have fed other rows than this one would, so its batch cannot be listed"
                            .formatted(iteration));
        }
        return persistently(() -> {
            try (Feed feed = open(spec, Drawings.NONE, SourceScan.Payload.ID);
                    SpoolReader reader = new SpoolReader(store, segments)) {
                reader.add(feed.spool(iteration, iteration));
                List<Optional<String>> ids = new ArrayList<>();
                reader.visit(
                        iteration,
                        Span.of(spec.batchSize()),
                        (_, records, record) ->
                                ids.add(id(records.payload(record).toArray(ValueLayout.JAVA_BYTE))));
                return ids;
            }
        });
    }

    private static Optional<String> id(byte[] payload) {
        return payload[0] == 0
                ? Optional.empty()
                : Optional.of(new String(payload, 1, payload.length - 1, StandardCharsets.UTF_8));
    }

    private <T> T persistently(Supplier<T> work) {
        return scans.retries().persistently(work);
    }
}
