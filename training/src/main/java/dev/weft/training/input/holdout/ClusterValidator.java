package dev.weft.training.input.holdout;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.scoring.metrics.Metrics;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;

/** Draws held-out rows into files of the store, and has each file scored on a node that holds it. */
public final class ClusterValidator implements Validator {
    private static final int FORMAT = 1;
    /** Fewer rows are drawn of a source whose vectors would take more than this. */
    private static final long DRAWN_BYTES_MAX = 256L << 20;

    private static final int FILES_AT_ONCE = 512;
    private static final Duration SCORING_TIMEOUT = Duration.ofMinutes(30);
    private static final Endpoint<Scoring, Total> SCORE = new Endpoint<>("holdout.score", Scoring.class, Total.class);

    /** The payload of the manifest that lists the files of {@link StoredRows}. */
    record Contents(int format, List<SourceColumn> columns) {}

    record Scoring(Scorers.Subject subject, List<SourceColumn> columns, FileRef file) {}

    /** The sum of some rows' losses, each multiplied by its row's weight, and the sum of those weights. */
    record Total(ExactSum losses, ExactSum weights) {}

    private final ClusterNode node;
    private final Store store;
    private final Scorers scorers;
    private final SourceEngine sourceEngine;

    public ClusterValidator(ClusterNode node, Store store, Scorers scorers, SourceEngine sourceEngine) {
        this.node = node;
        this.store = store;
        this.scorers = scorers;
        this.sourceEngine = sourceEngine;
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
        try (ScanResult scan =
                ScanResult.of(node, sourceEngine, source, new SourceScan.Hold(encoding, options.seed(), count))) {
            List<FileRef> files = scan.sealLowest(count, lease);
            if (files.isEmpty()) {
                throw new FeedException(NO_ROWS);
            }
            return store.writeManifest(
                            lease,
                            CopyPlacement.table(),
                            new Manifest(files, Json.toBytes(new Contents(FORMAT, columns))))
                    .ref();
        }
    }

    @Override
    public float loss(Model model, Version version, FileRef rows) {
        Manifest manifest = store.readManifest(rows);
        Contents contents = Json.read(manifest.payload(), Contents.class);
        UnknownFormat.check("This set of held-out rows", contents.format, FORMAT);
        var subject = new Scorers.Subject(model, version);
        List<Total> totals = new CopyOnWriteArrayList<>();
        for (List<FileRef> files : Lists.partition(manifest.children(), FILES_AT_ONCE)) {
            FanOut.run(files, file -> totals.add(scoreOnAHolder(new Scoring(subject, contents.columns, file))));
        }
        ExactSum losses = new ExactSum();
        ExactSum weights = new ExactSum();
        for (Total total : totals) {
            losses.add(total.losses);
            weights.add(total.weights);
        }
        if (weights.value() == 0) {
            throw new FeedException("Every held-out row has a sample_weight of 0, so there is no held-out loss");
        }
        return (float) (losses.value() / weights.value());
    }

    private Total scoreOnAHolder(Scoring scoring) {
        try {
            return HolderCalls.onAny(
                    node, store, scoring.file, holder -> node.rpc().call(holder, SCORE, scoring, SCORING_TIMEOUT));
        } catch (RemoteFailure e) {
            throw e.is(EncodingException.class) ? new EncodingException(e.getMessage()) : e;
        }
    }

    private Total scoreOnOwnThreads(Scoring scoring) throws InterruptedException {
        try {
            return scorers.threads().submit(() -> scoreHere(scoring)).get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }

    private Total scoreHere(Scoring scoring) {
        Scorer scorer = scorers.of(scoring.subject);
        PredictionTarget target = scorer.target().orElseThrow();
        StoredRows rows = StoredRows.read(scoring.columns, store.readAll(scoring.file));
        var labels = new LabelEncoder(target, scoring.columns);
        var sampleWeights = new SampleWeights(scorer.encoding(), scoring.columns);
        double quantile = scoring.subject.model().options().quantile();
        Total total = new Total(new ExactSum(), new ExactSum());
        scorer.score(new FeatureEncoder(scorer.encoding(), scoring.columns), rows.page(), (row, prediction) -> {
            double weight = (double) rows.copies()[row] * sampleWeights.of(rows.page(), row);
            total.losses.addProduct(
                    Metrics.lossOf(target, quantile, labels.actual(rows.page(), row), prediction), weight);
            total.weights.add(weight);
        });
        return total;
    }

    @Override
    public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
        Encoding encoding = recipe.model().encoding(store);
        var task = new SourceScan.Validate(new Scorers.Subject(recipe.model(), version), encoding.columns());
        Metrics total = Metrics.empty(encoding.target().orElseThrow());
        try (ScanResult scan = ScanResult.of(node, sourceEngine, heldOutSource(recipe), task)) {
            scan.forEachReport(Metrics.class, (_, part) -> total.add(part));
        }
        if (total.rows() == 0) {
            throw new FeedException(NO_ROWS);
        }
        return (float) total.loss();
    }

    private static FrozenQuery heldOutSource(TrainingRecipe recipe) {
        return recipe.source().running(recipe.model().definition().heldOutSource());
    }
}
