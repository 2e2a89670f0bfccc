package dev.weft.trainer.feed.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.tensor.Span;
import dev.weft.trainer.feed.BatchReader;
import dev.weft.trainer.feed.Feed;
import dev.weft.trainer.feed.FeedException;
import dev.weft.trainer.feed.FeedSpec;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.feed.Source;
import dev.weft.trainer.feed.SourceQuery;
import dev.weft.trainer.feed.encoding.Column;
import dev.weft.trainer.feed.encoding.Encoding;
import dev.weft.trainer.feed.encoding.EncodingOptions;
import dev.weft.trainer.feed.encoding.fit.Fitting;
import dev.weft.trainer.feed.encoding.fit.Profile;
import dev.weft.trainer.feed.encoding.fit.Roles;
import dev.weft.trainer.feed.scan.Database;
import dev.weft.trainer.feed.scan.Findings;
import dev.weft.trainer.feed.scan.Scan;
import dev.weft.trainer.feed.scan.Scanner;
import dev.weft.trainer.score.Scorers;
import dev.weft.trainer.score.Validator;
import dev.weft.trainer.score.metrics.Metrics;
import dev.weft.trainer.version.Recipe;
import dev.weft.trainer.version.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The feed on one node of a cluster. */
public final class ClusterFeeds implements Feeds, Validator {
    /** A statement that waits for a scan should outlast the loss of a node. */
    private static final int ATTEMPTS = 3;

    private final ClusterNode node;
    private final Store store;
    private final Path scratch;
    private final Database database;
    private final SourceSizes sizes;
    private final Scanner scanner;

    /** @param scratch a directory for temporary files, which vanish with the process */
    public ClusterFeeds(ClusterNode node, Store store, Scorers scorers, Path scratch, Database database) {
        this.node = node;
        this.store = store;
        this.database = database;
        sizes = new SourceSizes(database);
        try {
            this.scratch = Files.createDirectories(scratch);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create " + scratch, e);
        }
        scanner = new Scanner(node.rpc(), store, scorers, scratch);
    }

    public Scanner scanner() {
        return scanner;
    }

    @Override
    public Source freeze(SourceQuery query, Snapshot snapshot) {
        return database.freeze(query, snapshot);
    }

    @Override
    public Encoding fit(Source source, EncodingOptions options) {
        Roles roles = Roles.assign(database.columns(source), options);
        return persistently(() -> {
            Profile profile = Profile.empty(roles);
            try (Findings findings = Findings.of(node, database, source, new Scan.Survey(roles))) {
                findings.forEachReport(Profile.class, (_, part) -> profile.add(part));
            }
            return new Fitting(profile, options, (column, limit) -> database.commonValues(source, roles, column, limit))
                    .encoding(database.storedRows(source));
        });
    }

    @Override
    public Feed open(FeedSpec spec) {
        return open(spec, Scan.Payload.EXAMPLE);
    }

    private Feed open(FeedSpec spec, Scan.Payload payload) {
        return new SpooledFeed(store, spec, new Sampler(node, database, sizes, spec, payload));
    }

    @Override
    public BatchReader reader() {
        return new SpoolReader(store, scratch);
    }

    @Override
    public float heldOutLoss(Recipe recipe, Version version) {
        Encoding encoding = recipe.model().encoding(store);
        var task = new Scan.Validate(new Scorers.Subject(recipe.model(), version), encoding.columns());
        Metrics total = Metrics.empty(encoding.target().orElseThrow());
        try (Findings findings = Findings.of(node, database, recipe.source(), task)) {
            findings.forEachReport(Metrics.class, (_, part) -> total.add(part));
        }
        if (total.rows() == 0) {
            throw new FeedException(
                    "No row of the model's source is held out; it needs more rows, or a larger holdout");
        }
        return (float) total.loss();
    }

    /** On a gateway: the id's column in one run, whose tables may have been replaced since the model was created. */
    public Column idColumn(Source source, Encoding.Id id) {
        List<Column> columns = database.columns(source);
        return Roles.checkedId(columns.get(Column.positionOf(id.column(), columns)));
    }

    /** On a gateway: the text of each id in a batch, found by drawing that batch again. */
    public List<Optional<String>> ids(FeedSpec spec, long iteration) {
        return persistently(() -> {
            try (Feed feed = open(spec, Scan.Payload.ID);
                    SpoolReader reader = new SpoolReader(store, scratch)) {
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

    private static <T> T persistently(Supplier<T> work) {
        for (int attempt = 1; ; attempt++) {
            try {
                return work.get();
            } catch (ClusterException e) {
                if (attempt == ATTEMPTS || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }
}
