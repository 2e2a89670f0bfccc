package dev.weft.training.input.holdout;

import com.fasterxml.jackson.annotation.JsonInclude;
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
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.Pass;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.spool.ClusterFeeds;
import dev.weft.training.input.spool.KeptHeldOut;
import dev.weft.training.input.spool.RecentRows;
import dev.weft.training.model.Loans;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.LossGap;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.scoring.metrics.BestConstant;
import dev.weft.training.scoring.metrics.Metrics;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** Draws held-out rows into files of the store, and deals the files out to the nodes to be scored. */
public final class ClusterValidator implements Validator {
    private static final Logger LOG = Logger.get(ClusterValidator.class);
    private static final int FORMAT = 1;
    private static final int FILES_READ_AT_ONCE = 8;
    private static final Duration SCORING_TIMEOUT = Duration.ofMinutes(30);

    /** Nodes say nothing until a file is done, and a large model's files all take about as long. Until then, that counts as progress. */
    private static final Duration USUAL_SILENCE_MAX = Duration.ofMinutes(2);

    private static final Endpoint<Scoring, Total> SCORE = new Endpoint<>("holdout.score", Scoring.class, Total.class);

    private static final Endpoint<Comparison, LossGap> COMPARE =
            new Endpoint<>("holdout.compare", Comparison.class, LossGap.class);

    /**
     * The payload of the manifest that lists the files of {@link StoredRows}.
     *
     * @param drawnBy present if rare classes were drawn more often. It has the {@linkplain LowestRows#weights weights} that make up for that
     */
    record Contents(
            int format,
            List<SourceColumn> columns,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<PredictionTarget.Classes> drawnBy) {
        /** No feature finds a column that has no name. */
        Contents without(List<String> features) {
            return new Contents(
                    format,
                    columns.stream()
                            .map(column -> features.stream().anyMatch(ColumnSpelling.matching(column.name()))
                                    ? new SourceColumn("", column.type(), column.kind())
                                    : column)
                            .toList(),
                    drawnBy);
        }
    }

    record Scoring(Scorers.Subject subject, Contents contents, FileRef file) {}

    record Comparison(Scoring scoring, Optional<Scorers.Subject> rival) {}

    /** The sum of some rows' losses, each multiplied by its row's weight, and the sum of those weights. */
    record Total(ExactSum losses, ExactSum weights) {}

    private final ClusterNode node;
    private final Store store;
    private final Scorers scorers;

    private final CheckDealer dealer;
    private final ClusterFeeds feeds;
    private final ScanRunner scans;
    private final Drawings drawings;

    public ClusterValidator(ClusterNode node, Store store, Scorers scorers, ClusterFeeds feeds) {
        this.node = node;
        this.store = store;
        this.scorers = scorers;

        this.feeds = feeds;
        this.scans = feeds.scans();
        this.drawings = Drawings.NONE;
        this.dealer = new CheckDealer(node.membership());
        node.rpc().handle(SCORE, scoring -> onOwnThreads(() -> scoreHere(scoring)));
        node.rpc().handle(COMPARE, comparison -> onOwnThreads(() -> compareHere(comparison)));
    }

    private ClusterValidator(ClusterValidator shared, Drawings drawings) {
        node = shared.node;
        store = shared.store;
        scorers = shared.scorers;

        feeds = shared.feeds;
        scans = shared.scans;
        dealer = shared.dealer;
        this.drawings = drawings;
    }

    @Override
    public Validator keepingIn(Drawings kept) {
        return new ClusterValidator(this, kept);
    }

    @Override
    public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
        return drawn.map(Version.HeldOut::rows).filter(this::isAtHand).orElseGet(() -> {
            KeptHeldOut kept = KeptHeldOut.of(store, drawings, recipe.feedSpec(store));
            String name = kept.name();
            return scans.alone(
                    name,
                    () -> Optional.ofNullable(drawings.all().get(name))
                            .filter(this::isAtHand)
                            .orElseGet(() -> {
                                FileRef rows = ProgressWatch.asOneTry(() -> draw(recipe, kept, lease));
                                drawings.keep(name, rows, lease, name + "/");
                                return rows;
                            }));
        });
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

    private FileRef draw(TrainingRecipe recipe, KeptHeldOut kept, Lease lease) {
        Encoding encoding = kept.encoding();
        List<SourceColumn> columns = scans.columnsOf(kept.source(), encoding);
        Stopwatch took = Stopwatch.createStarted();
        LowestRows rows = kept.take(scans, this::isAtHand, lease);
        if (rows.files().isEmpty()) {
            throw new FeedException.NothingHeldOut();
        }
        LOG.info(
                "The held-out rows of model '%s' were drawn in %s",
                recipe.model().name(), took);
        Optional<PredictionTarget.Classes> drawnBy = encoding.target()
                .filter(_ -> !rows.weights().isEmpty())
                .map(PredictionTarget.Classes.class::cast)
                .map(classes -> new PredictionTarget.Classes(
                        classes.column(), classes.type(), classes.values(), rows.weights()));
        return store.writeManifest(
                        lease,
                        CopyPlacement.upTo(3),
                        new Manifest(rows.files(), Json.toBytes(new Contents(FORMAT, columns, drawnBy))))
                .ref();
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
        Contents contents = contentsOf(manifest).without(features);
        var subject = new Scorers.Subject(model, version);
        Stopwatch took = Stopwatch.createStarted();
        List<Total> totals = scoreAll(manifest.children(), SCORE, file -> new Scoring(subject, contents, file));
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
    public double errorOfLoss(Scorers.Subject subject, FileRef rows) {
        return error(subject, Optional.empty(), rows);
    }

    @Override
    public double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef rows) {
        return error(one, Optional.of(other), rows);
    }

    private double error(Scorers.Subject one, Optional<Scorers.Subject> other, FileRef rows) {
        Manifest manifest = store.readManifest(rows);
        Contents contents = contentsOf(manifest);
        LossGap gap = LossGap.empty();
        scoreAll(manifest.children(), COMPARE, file -> new Comparison(new Scoring(one, contents, file), other))
                .forEach(gap::add);
        return gap.standardError();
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
        Contents contents = contentsOf(manifest);
        var labels = new WeightedLabels(encoding, contents.columns, contents.drawnBy);
        for (List<FileRef> files : Lists.partition(manifest.children(), FILES_READ_AT_ONCE)) {
            FanOut.run(files, file -> {
                StoredRows stored = StoredRows.read(contents.columns, store.readAll(file));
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

    private <Q, A> List<A> scoreAll(List<FileRef> files, Endpoint<Q, A> endpoint, Function<FileRef, Q> request) {
        List<A> totals = new CopyOnWriteArrayList<>();
        AtomicLong lastAnswer = new AtomicLong(node.clock().nanos());
        try (var _ = ProgressWatch.follow(() -> new ProgressWatch.Reading(
                Math.min(node.clock().nanos(), lastAnswer.get() + USUAL_SILENCE_MAX.toNanos()),
                "the nodes that score the held-out rows",
                false))) {
            dealer.deal(files, (scorer, file) -> {
                totals.add(scoreOn(
                        scorer,
                        file,
                        member -> node.rpc().call(member, endpoint, request.apply(file), SCORING_TIMEOUT)));
                lastAnswer.set(node.clock().nanos());
            });
        }
        return totals;
    }

    /** The file's holders stand in for a node that cannot be reached. */
    private <A> A scoreOn(Optional<Member> scorer, FileRef file, Function<Member, A> call) {
        List<Member> nodes = Stream.concat(scorer.stream(), store.holders(file).stream())
                .distinct()
                .toList();
        try {
            return HolderCalls.onFirst(node, nodes, call);
        } catch (RemoteFailure e) {
            throw e.is(EncodingException.class) ? new EncodingException(e.getMessage()) : e;
        }
    }

    private <A> A onOwnThreads(Callable<A> work) throws InterruptedException {
        try {
            return scorers.threads().submit(work).get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ModelException refusal && Loans.isForNow(refusal)) {
                throw new CheckDealer.NodeIsFull(refusal);
            }
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }

    private Total scoreHere(Scoring scoring) {
        StoredRows rows = StoredRows.read(scoring.contents.columns, store.readAll(scoring.file));
        WeightedLabels labels = labelsFor(scoring.subject, scoring.contents);
        double[] losses = losses(scoring.subject, scoring.contents, rows);
        Total total = new Total(new ExactSum(), new ExactSum());
        for (int row = 0; row < losses.length; row++) {
            total.losses.addProduct(losses[row], labels.weight(rows, row));
            total.weights.add(labels.weight(rows, row));
        }
        return total;
    }

    private LossGap compareHere(Comparison comparison) {
        Scoring scoring = comparison.scoring;
        StoredRows rows = StoredRows.read(scoring.contents.columns, store.readAll(scoring.file));
        WeightedLabels labels = labelsFor(scoring.subject, scoring.contents);
        double[] own = losses(scoring.subject, scoring.contents, rows);
        double[] ofRival = comparison
                .rival
                .map(rival -> losses(rival, scoring.contents, rows))
                .orElse(new double[own.length]);
        LossGap gap = LossGap.empty();
        for (int row = 0; row < own.length; row++) {
            gap.add(own[row] - ofRival[row], labels.weight(rows, row));
        }
        return gap;
    }

    private WeightedLabels labelsFor(Scorers.Subject subject, Contents contents) {
        return new WeightedLabels(scorers.of(subject).encoding(), contents.columns, contents.drawnBy);
    }

    private double[] losses(Scorers.Subject subject, Contents contents, StoredRows rows) {
        Scorer scorer = scorers.of(subject);
        PredictionTarget target = scorer.target().orElseThrow();
        var labels = new LabelEncoder(scorer.encoding().target().orElseThrow(), contents.columns);
        double quantile = subject.model().options().quantile();
        double[] losses = new double[rows.page().size()];
        var features = FeaturesAtHand.of(scorer.encoding(), contents.columns, rows.page());
        scorer.score(new FeatureEncoder(scorer.encoding(), features.columns()), features.page(), (row, prediction) -> {
            double label = labels.actual(rows.page(), row);
            // A version from before a class was added gives that no probability.
            losses[row] = label == LabelEncoder.UNKNOWN_CLASS
                    ? Metrics.lossOf(target, quantile, 0, new double[1])
                    : Metrics.lossOf(target, quantile, label, prediction);
        });
        return losses;
    }

    @Override
    public double errorOfGapOnAllHeldOutRows(TrainingRecipe recipe, Version version, Scorers.Subject other) {
        Encoding encoding = recipe.model().encoding(store);
        var task = new SourceScan.Compare(new Scorers.Subject(recipe.model(), version), other);
        LossGap gap = LossGap.empty();
        Pass.withoutExamples(
                scans,
                heldOutSource(recipe),
                encoding,
                Optional.of(task),
                (scan, _, _) -> scan.forEachHeldOutReport(LossGap.class, gap::add));
        return gap.standardError();
    }

    @Override
    public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
        Encoding encoding = recipe.model().encoding(store);
        var task = new SourceScan.Validate(new Scorers.Subject(recipe.model(), version));
        Metrics total = Metrics.empty(
                encoding.target().orElseThrow(), recipe.model().options().quantile());
        Pass.withoutExamples(
                scans,
                heldOutSource(recipe),
                encoding,
                Optional.of(task),
                (scan, _, _) -> scan.forEachHeldOutReport(Metrics.class, total::add));
        if (total.rows() == 0) {
            throw new FeedException.NothingHeldOut();
        }
        return (float) total.loss();
    }

    @Override
    public boolean ignoresItsInputs(TrainingRecipe recipe, Version version) {
        try (RecentRows rows = feeds.recentRows(recipe, drawings, version.number())) {
            return new ConstancyCheck(scorers, new Scorers.Subject(recipe.model(), version), rows).ignoresItsInputs();
        }
    }

    private static FrozenQuery heldOutSource(TrainingRecipe recipe) {
        return recipe.source().running(recipe.model().definition().heldOutSource());
    }
}
