package dev.weft.training.input.holdout;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.CopyNumbering;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.model.Loans;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.scoring.metrics.BestConstant;
import dev.weft.training.scoring.metrics.Metrics;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Draws held-out rows into files of the store, and deals the files out to the nodes to be scored. */
public final class ClusterValidator implements Validator {
    private static final Logger LOG = Logger.get(ClusterValidator.class);
    private static final int FORMAT = 1;
    /** Fewer rows are drawn of a source whose vectors would take more than this. */
    private static final long DRAWN_BYTES_MAX = 256L << 20;

    /** A first scan looks among this many times the rows that it wants. */
    private static final double FIRST_SCAN_SURPLUS = 2;

    private static final int FILES_READ_AT_ONCE = 8;
    private static final Duration SCORING_TIMEOUT = Duration.ofMinutes(30);

    /** Nodes say nothing until a file is done, and a large model's files all take about as long. Until then, that counts as progress. */
    private static final Duration USUAL_SILENCE_MAX = Duration.ofMinutes(2);

    private static final Endpoint<Scoring, Total> SCORE = new Endpoint<>("holdout.score", Scoring.class, Total.class);

    /** The payload of the manifest that lists the files of {@link StoredRows}. */
    record Contents(int format, List<SourceColumn> columns) {}

    record Scoring(Scorers.Subject subject, List<SourceColumn> columns, FileRef file) {}

    /** The sum of some rows' losses, each multiplied by its row's weight, and the sum of those weights. */
    record Total(ExactSum losses, ExactSum weights) {}

    private record WeightedLabels(PredictionTarget target, LabelEncoder labels, Optional<SampleWeights> sampleWeights) {
        WeightedLabels(Encoding encoding, List<SourceColumn> columns) {
            this(
                    encoding.target().orElseThrow(),
                    new LabelEncoder(encoding.target().orElseThrow(), columns),
                    encoding.sampleWeight()
                            .filter(name ->
                                    columns.stream().map(SourceColumn::name).anyMatch(ColumnSpelling.matching(name)))
                            .map(_ -> new SampleWeights(encoding, columns)));
        }

        double label(StoredRows rows, int row) {
            return labels.actual(rows.page(), row);
        }

        double weight(StoredRows rows, int row) {
            double label = label(rows, row);
            return (double) rows.copies()[row]
                    * sampleWeights.map(weights -> weights.of(rows.page(), row)).orElse(1f)
                    * (label == LabelEncoder.UNKNOWN_CLASS ? 1 : Metrics.classWeight(target, label));
        }
    }

    private final ClusterNode node;
    private final Store store;
    private final Scorers scorers;
    private final SourceEngine sourceEngine;
    private final CheckDealer dealer;

    public ClusterValidator(ClusterNode node, Store store, Scorers scorers, SourceEngine sourceEngine) {
        this.node = node;
        this.store = store;
        this.scorers = scorers;
        this.sourceEngine = sourceEngine;
        this.dealer = new CheckDealer(node.membership());
        node.rpc().handle(SCORE, this::scoreOnOwnThreads);
    }

    @Override
    public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
        return drawn.map(Version.HeldOut::rows).filter(this::isAtHand).orElseGet(() -> draw(recipe, lease));
    }

    private boolean isAtHand(FileRef rows) {
        try {
            List<FileRef> files = new ArrayList<>(store.readManifest(rows).children());
            files.add(rows);
            return store.locate(files).values().stream().noneMatch(List::isEmpty);
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    @Override
    public boolean areLost(FileRef rows) {
        try {
            for (List<FileRef> files : Lists.partition(store.readManifest(rows).children(), FILES_READ_AT_ONCE)) {
                FanOut.run(files, store::readAll);
            }
            return false;
        } catch (LostFileException _) {
            return true;
        }
    }

    @Override
    public boolean lackFeaturesOf(Model model, FileRef rows) {
        return !FeaturesAtHand.lacking(model.encoding(store), contentsOf(store.readManifest(rows)).columns)
                .isEmpty();
    }

    private FileRef draw(TrainingRecipe recipe, Lease lease) {
        ModelOptions options = recipe.model().options();
        Encoding encoding = recipe.model().encoding(store);

        int wanted = options.validation().orElseThrow().rowsToDraw(options.batchSize());
        int count = Math.clamp(DRAWN_BYTES_MAX / Math.max(1, encoding.vectorBytes()), 1, wanted);
        FrozenQuery source = heldOutSource(recipe);
        List<SourceColumn> all = sourceEngine.columns(source);
        List<SourceColumn> columns = encoding.columns().stream()
                .map(name -> all.get(SourceColumn.positionOf(name, all)))
                .toList();
        Stopwatch took = Stopwatch.createStarted();

        // Each node must keep all the rows that may turn out to be among the lowest, and read their vectors. Few need
        // be, if
        // the source is at least about as large as it was when the model was created. The sample is the same either
        // way.
        double heldOutRows = encoding.rows() - encoding.trainingRows();
        long seed = encoding.holdout().map(Holdout::seed).orElse(Holdout.COMMON_SEED);
        var unbounded = new SourceScan.Hold(encoding, seed, count, Long.MAX_VALUE);
        List<FileRef> files = drawAmong(source, unbounded.amongLowest(FIRST_SCAN_SURPLUS * count / heldOutRows), lease)
                .or(() -> drawAmong(source, unbounded, lease))
                .orElseThrow();
        if (files.isEmpty()) {
            throw new FeedException.NothingHeldOut();
        }
        LOG.info(
                "The held-out rows of model '%s' were drawn in %s",
                recipe.model().name(), took);
        return store.writeManifest(
                        lease, CopyPlacement.upTo(3), new Manifest(files, Json.toBytes(new Contents(FORMAT, columns))))
                .ref();
    }

    private Optional<List<FileRef>> drawAmong(FrozenQuery source, SourceScan.Hold hold, Lease lease) {
        try (ScanResult scan = ScanResult.of(node, sourceEngine, source, hold)) {
            return scan.sealLowest(hold, lease);
        }
    }

    @Override
    public float loss(Model model, Version version, FileRef rows) {
        return lossWithout(List.of(), model, version, rows);
    }

    @Override
    public float lossWithColumnsOf(Model model, Version version, FileRef rows, FileRef others) {
        return lossWithout(
                FeaturesAtHand.lacking(model.encoding(store), contentsOf(store.readManifest(others)).columns),
                model,
                version,
                rows);
    }

    private float lossWithout(List<String> features, Model model, Version version, FileRef rows) {
        Manifest manifest = store.readManifest(rows);
        // No feature finds a column that has no name.
        List<SourceColumn> columns = contentsOf(manifest).columns.stream()
                .map(column -> features.stream().anyMatch(ColumnSpelling.matching(column.name()))
                        ? new SourceColumn("", column.type(), column.kind())
                        : column)
                .toList();
        var subject = new Scorers.Subject(model, version);
        Stopwatch took = Stopwatch.createStarted();
        List<Total> totals = scoreAll(manifest.children().stream()
                .map(file -> new Scoring(subject, columns, file))
                .toList());
        LOG.info("Version %d of model '%s' scored its held-out rows in %s", version.number(), model.name(), took);
        ExactSum losses = new ExactSum();
        ExactSum weights = new ExactSum();
        for (Total total : totals) {
            losses.add(total.losses);
            weights.add(total.weights);
        }
        if (weights.value() == 0) {
            throw new FeedException("Every held-out row has a weight of 0, so there is no held-out loss");
        }
        return (float) (losses.value() / weights.value());
    }

    @Override
    public float lossOfBestConstant(Model model, FileRef rows) {
        return (float) bestConstant(model, List.of(rows)).loss();
    }

    @Override
    public float lossOfSharedConstant(Model model, FileRef rows, FileRef others) {
        return (float) bestConstant(model, List.of(rows, others)).lossOn(bestConstant(model, List.of(rows)));
    }

    private BestConstant bestConstant(Model model, List<FileRef> samples) {
        Encoding encoding = model.encoding(store);
        var best = new BestConstant(
                encoding.target().orElseThrow(), model.options().quantile());
        samples.forEach(rows -> addLabels(encoding, rows, best));
        return best;
    }

    private void addLabels(Encoding encoding, FileRef rows, BestConstant best) {
        Manifest manifest = store.readManifest(rows);
        List<SourceColumn> columns = contentsOf(manifest).columns;
        var labels = new WeightedLabels(encoding, columns);
        for (List<FileRef> files : Lists.partition(manifest.children(), FILES_READ_AT_ONCE)) {
            FanOut.run(files, file -> {
                StoredRows stored = StoredRows.read(columns, store.readAll(file));
                synchronized (best) {
                    for (int row = 0; row < stored.page().size(); row++) {
                        best.add(labels.label(stored, row), labels.weight(stored, row));
                    }
                }
            });
        }
    }

    private static Contents contentsOf(Manifest manifest) {
        Contents contents = Json.read(manifest.payload(), Contents.class);
        UnknownFormat.check("This set of held-out rows", contents.format, FORMAT);
        return contents;
    }

    private List<Total> scoreAll(List<Scoring> scorings) {
        List<Total> totals = new CopyOnWriteArrayList<>();
        AtomicLong lastAnswer = new AtomicLong(node.clock().nanos());
        try (var _ = ProgressWatch.follow(() -> new ProgressWatch.Reading(
                Math.min(node.clock().nanos(), lastAnswer.get() + USUAL_SILENCE_MAX.toNanos()),
                "the nodes that score the held-out rows",
                false))) {
            dealer.deal(scorings, (scorer, scoring) -> {
                totals.add(scoreOn(scorer, scoring));
                lastAnswer.set(node.clock().nanos());
            });
        }
        return totals;
    }

    /** The file's holders stand in for a node that cannot be reached. */
    private Total scoreOn(Optional<Member> scorer, Scoring scoring) {
        List<Member> nodes = Stream.concat(scorer.stream(), store.holders(scoring.file).stream())
                .distinct()
                .toList();
        try {
            return HolderCalls.onFirst(node, nodes, member -> node.rpc().call(member, SCORE, scoring, SCORING_TIMEOUT));
        } catch (RemoteFailure e) {
            throw e.is(EncodingException.class) ? new EncodingException(e.getMessage()) : e;
        }
    }

    private Total scoreOnOwnThreads(Scoring scoring) throws InterruptedException {
        try {
            return scorers.threads().submit(() -> scoreHere(scoring)).get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ModelException refusal && Loans.isForNow(refusal)) {
                throw new CheckDealer.NodeIsFull(refusal);
            }
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }

    private Total scoreHere(Scoring scoring) {
        Scorer scorer = scorers.of(scoring.subject);
        PredictionTarget target = scorer.target().orElseThrow();
        StoredRows rows = StoredRows.read(scoring.columns, store.readAll(scoring.file));
        var labels = new WeightedLabels(scorer.encoding(), scoring.columns);
        double quantile = scoring.subject.model().options().quantile();
        Total total = new Total(new ExactSum(), new ExactSum());
        var features = FeaturesAtHand.of(scorer.encoding(), scoring.columns, rows.page());
        scorer.score(new FeatureEncoder(scorer.encoding(), features.columns()), features.page(), (row, prediction) -> {
            double weight = labels.weight(rows, row);
            double label = labels.label(rows, row);
            // A version from before a class was added gives that no probability.
            double loss = label == LabelEncoder.UNKNOWN_CLASS
                    ? Metrics.lossOf(target, quantile, 0, new double[1])
                    : Metrics.lossOf(target, quantile, label, prediction);
            total.losses.addProduct(loss, weight);
            total.weights.add(weight);
        });
        return total;
    }

    @Override
    public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
        Encoding encoding = recipe.model().encoding(store);
        var task = new SourceScan.Validate(
                new Scorers.Subject(recipe.model(), version), encoding.columns(), CopyNumbering.forSides(encoding));
        Metrics total = Metrics.empty(
                encoding.target().orElseThrow(), recipe.model().options().quantile());
        try (ScanResult scan = ScanResult.of(node, sourceEngine, heldOutSource(recipe), task)) {
            scan.forEachReport(Metrics.class, (_, part) -> total.add(part));
        }
        if (total.rows() == 0) {
            throw new FeedException.NothingHeldOut();
        }
        return (float) total.loss();
    }

    private static FrozenQuery heldOutSource(TrainingRecipe recipe) {
        return recipe.source().running(recipe.model().definition().heldOutSource());
    }
}
