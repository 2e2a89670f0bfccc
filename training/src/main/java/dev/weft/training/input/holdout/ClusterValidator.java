package dev.weft.training.input.holdout;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.language.ProgramException;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.encoding.fit.AlikeRows;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.LostSource;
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
import dev.weft.training.scoring.ScoringNodes;
import dev.weft.training.scoring.Validator;
import dev.weft.training.scoring.metrics.BestConstant;
import dev.weft.training.scoring.metrics.Metrics;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws held-out rows into files of the store, and deals the files out to the nodes to be scored. */
public final class ClusterValidator implements Validator {
    private static final Logger LOG = Logger.get(ClusterValidator.class);
    private static final int FORMAT = 1;
    private static final int FILES_READ_AT_ONCE = 8;
    private static final Duration SCORING_TIMEOUT = Duration.ofMinutes(30);

    /** Nodes say nothing until a file is done, and a large model's files all take about as long. Until then, that counts as progress. */
    private static final Duration USUAL_SILENCE_MAX = Duration.ofMinutes(2);

    private static final Endpoint<Scoring, byte[]> SCORE = new Endpoint<>("holdout.score", Scoring.class, byte[].class);

    /**
     * The payload of the manifest that lists the files of {@link StoredRows}.
     *
     * @param drawnBy present if rare classes were drawn more often. It has the {@linkplain LowestRows#weights weights} that make up for that
     */
    record Contents(
            int format,
            List<SourceColumn> columns,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<PredictionTarget.Classes> drawnBy) {
        static Contents of(Manifest manifest) {
            Contents contents = Json.read(manifest.payload(), Contents.class);
            UnknownFormat.check("This set of held-out rows", contents.format, FORMAT);
            return contents;
        }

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

    record Scoring(Scorers.Subject subject, Contents contents, FileRef file, ScoringNodes.Chosen chosen) {}

    private record Labels(RowDigests digests, double[] values, double[] weights) {}

    /** Labels depend on nothing else, so the trials of a search share them. */
    private record Labelled(FileRef encoding, FileRef rows) implements HeldOutMemory.Key<Labels> {
        @Override
        public int doublesIn(Labels labels) {
            return labels.values.length + labels.weights.length + labels.digests.longs();
        }
    }

    /** A version has another manifest once it is committed, but the same fingerprint. */
    private record Judged(Object job, Model model, long version, String fingerprint, List<String> without) {}

    /** The rows on which a version was scored last. */
    private record LastRows(Judged judged) implements HeldOutMemory.Key<FileRef> {
        @Override
        public int doublesIn(FileRef rows) {
            return 0;
        }
    }

    private record Scored(Judged judged, FileRef rows) implements HeldOutMemory.Key<double[]> {
        @Override
        public int doublesIn(double[] losses) {
            return losses.length;
        }
    }

    private final ClusterNode node;
    private final Store store;
    private final Scorers scorers;

    private final CheckDealer dealer;
    private final ClusterFeeds feeds;
    private final ScanRunner scans;
    private final Drawings drawings;
    private final ScoringNodes jobNodes;

    private final HeldOutMemory memory;

    /** Each job has a validator of its own, which scores afresh, and so finds out if a version has been lost since another did. */
    private final Object job = new Object();

    public ClusterValidator(ClusterNode node, Store store, Scorers scorers, ClusterFeeds feeds) {
        this.node = node;
        this.store = store;
        this.scorers = scorers;

        this.feeds = feeds;
        this.scans = feeds.scans();
        this.drawings = Drawings.NONE;
        this.jobNodes = ScoringNodes.NONE;
        this.memory = new HeldOutMemory(Runtime.getRuntime().maxMemory());
        this.dealer = new CheckDealer(node.membership());
        node.rpc().handle(SCORE, scoring -> onOwnThreads(() -> scoreHere(scoring)));
    }

    private ClusterValidator(ClusterValidator shared, Drawings drawings, ScoringNodes jobNodes) {
        node = shared.node;
        store = shared.store;
        scorers = shared.scorers;

        feeds = shared.feeds;
        scans = shared.scans;
        dealer = shared.dealer;
        this.drawings = drawings;
        this.jobNodes = jobNodes;
        memory = shared.memory;
    }

    @Override
    public Validator keepingIn(Drawings kept) {
        return new ClusterValidator(this, kept, jobNodes);
    }

    @Override
    public Validator scoringOn(ScoringNodes nodes) {
        return new ClusterValidator(this, drawings, nodes);
    }

    @Override
    public ScoringNodes.Share shareOf(ScoringNodes.Order order) {
        return new HeldOutShare(store, scorers, order);
    }

    @Override
    public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
        return drawn.map(Version.HeldOut::rows)
                .filter(this::isAtHand)
                .orElseGet(() -> keptOrDrawn(recipe, KeptHeldOut.of(store, drawings, recipe.feedSpec(store)), lease));
    }

    private FileRef keptOrDrawn(TrainingRecipe recipe, KeptHeldOut kept, Lease lease) {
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
    }

    @Override
    public Optional<Paired> pairedById(TrainingRecipe tables, Scorers.Subject one, Scorers.Subject other, Lease lease) {
        if (one.model().options().id().isEmpty() || other.model().options().id().isEmpty()) {
            return Optional.empty();
        }
        try {
            return lossesById(tables, one, one.model(), lease)
                    .pairedWith(lossesById(tables, other, one.model(), lease));
        } catch (FeedException | EncodingException | LostSource | LostFileException e) {
            LOG.warn(
                    "Two versions of model '%s' cannot be compared: %s",
                    one.model().name(), e.getMessage());
            return Optional.empty();
        }
    }

    /** @param judge says how many ids are drawn, and what their labels and weights are */
    private LossesById lossesById(TrainingRecipe tables, Scorers.Subject subject, Model judge, Lease lease) {
        TrainingRecipe recipe = tables.withModel(subject.model());
        Encoding encoding = subject.model().encoding(store).rankedById();
        int wanted =
                tables.withModel(judge).feedSpec(store).heldOut().orElseThrow().rows();
        FileRef rows =
                keptOrDrawn(recipe, KeptHeldOut.of(store, drawings, heldOutSource(recipe), encoding, wanted), lease);
        double[] losses = losses(subject, rows, labelsOf(subject.model(), rows), List.of());
        Manifest manifest = store.readManifest(rows);
        Contents contents = Contents.of(manifest);
        var labels = new WeightedLabels(judge.encoding(store), contents.columns, contents.drawnBy);
        int idColumn = SourceColumn.positionOf(encoding.id().orElseThrow().column(), contents.columns);
        var byId = new LossesById();
        var next = new AtomicInteger();
        forEachFile(manifest, stored -> {
            Cells ids = stored.page().column(idColumn);
            for (int row = 0; row < stored.page().size(); row++) {
                double loss = losses[next.getAndIncrement()];
                if (!ids.isNull(row)) {
                    byId.add(
                            ids.hash(row),
                            stored.copies()[row],
                            labels.label(stored, row),
                            labels.weight(stored, row),
                            loss);
                }
            }
        });
        return byId;
    }

    @Override
    public boolean repeatsAreObservations(Model model, FileRef rows) {
        Manifest manifest = store.readManifest(rows);
        List<SourceColumn> columns = Contents.of(manifest).columns;
        Encoding encoding = model.encoding(store);
        int[] features = encoding.features().stream()
                .mapToInt(feature -> SourceColumn.positionOf(feature.column(), columns))
                .toArray();
        int label = SourceColumn.positionOf(encoding.target().orElseThrow().column(), columns);
        var alike = new AlikeRows();
        forEachFile(manifest, stored -> alike.add(stored.page(), features, label, _ -> true));
        return alike.labelsVary();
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
        return !FeaturesAtHand.lacking(model.encoding(store), Contents.of(store.readManifest(rows)).columns)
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
                FeaturesAtHand.lacking(model.encoding(store), Contents.of(store.readManifest(others)).columns),
                model,
                version,
                rows);
    }

    private float lossWithout(List<String> features, Model model, Version version, FileRef rows) {
        Labels labels = labelsOf(model, rows);
        double[] each = losses(new Scorers.Subject(model, version), rows, labels, features);
        ExactSum losses = new ExactSum();
        ExactSum weights = new ExactSum();
        for (int row = 0; row < each.length; row++) {
            losses.addProduct(each[row], labels.weights[row]);
            weights.add(labels.weights[row]);
        }
        if (weights.value() == 0) {
            throw new FeedException("Every held-out row has a weight of 0, so there is no held-out loss");
        }
        return (float) (losses.value() / weights.value());
    }

    @Override
    public double errorOfLoss(Scorers.Subject subject, FileRef rows) {
        return error(subject, rows, _ -> 0);
    }

    @Override
    public double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef rows) {
        double[] ofRival = losses(other, rows, labelsOf(other.model(), rows), List.of());
        return error(one, rows, row -> ofRival[row]);
    }

    private double error(Scorers.Subject subject, FileRef rows, IntToDoubleFunction ofRival) {
        Labels labels = labelsOf(subject.model(), rows);
        double[] own = losses(subject, rows, labels, List.of());
        LossGap gap = LossGap.empty();
        for (int row = 0; row < own.length; row++) {
            gap.add(own[row] - ofRival.applyAsDouble(row), labels.weights[row]);
        }
        return gap.standardError();
    }

    /** Each row's loss, in the order of the files. */
    private double[] losses(Scorers.Subject subject, FileRef rows, Labels labels, List<String> without) {
        Version version = subject.version();
        var judged = new Judged(job, subject.model(), version.number(), version.fingerprint(), without);
        var key = new Scored(judged, rows);
        return memory.find(key).orElseGet(() -> {
            Stopwatch took = Stopwatch.createStarted();
            double[] losses = new double[labels.values.length];
            int[] missing = takeKnown(judged, labels.digests, losses);
            var order = new ScoringNodes.Order(subject, rows, labels.digests.byFile(missing), without);
            int scored = 0;
            for (ScoringNodes.Piece piece : missing.length == 0 ? List.<ScoringNodes.Piece>of() : score(order)) {
                DoubleBuffer some = ByteBuffer.wrap(piece.losses()).asDoubleBuffer();
                for (int at = piece.first(); some.hasRemaining(); at++, scored++) {
                    losses[missing[at]] = some.get();
                }
            }
            checkState(scored == missing.length, "%s of %s rows were scored", scored, missing.length);
            LOG.info(
                    "Version %d of model '%s' scored its held-out rows in %s; %d of %d were new to it",
                    version.number(), subject.model().name(), took, scored, losses.length);
            memory.keep(new LastRows(judged), rows);
            return memory.keep(key, losses);
        });
    }

    /** Fills in the losses of the rows that a version's last sample had too, and returns the others. Two nights' samples share most. */
    private int[] takeKnown(Judged judged, RowDigests wanted, double[] losses) {
        return memory.find(new LastRows(judged))
                .flatMap(last -> memory.find(new Labelled(judged.model.inputs().encoding(), last))
                        .flatMap(labels -> memory.find(new Scored(judged, last))
                                .map(known -> wanted.copyFrom(labels.digests, known, losses))))
                .orElseGet(() -> IntStream.range(0, losses.length).toArray());
    }

    @Override
    public float lossOfBestConstant(Model model, FileRef rows) {
        return (float) bestConstant(model, List.of(rows)).loss();
    }

    @Override
    public float lossOfConstant(Model model, FileRef rows, List<Float> prediction) {
        return (float) bestConstant(model, List.of(rows)).lossOf(Doubles.toArray(prediction));
    }

    @Override
    public float lossOfSharedConstant(Model model, FileRef rows, FileRef others) {
        return (float) bestConstant(model, List.of(rows, others)).lossOn(bestConstant(model, List.of(rows)));
    }

    private BestConstant bestConstant(Model model, List<FileRef> samples) {
        Encoding encoding = model.encoding(store);
        var best = new BestConstant(
                encoding.target().orElseThrow(), model.options().quantile());
        for (FileRef rows : samples) {
            Labels labels = labelsOf(model, rows);
            for (int row = 0; row < labels.values.length; row++) {
                best.add(labels.values[row], labels.weights[row]);
            }
        }
        return best;
    }

    private Labels labelsOf(Model model, FileRef rows) {
        var key = new Labelled(model.inputs().encoding(), rows);
        return scans.alone(
                key.toString(), () -> memory.find(key).orElseGet(() -> memory.keep(key, readLabels(model, rows))));
    }

    private Labels readLabels(Model model, FileRef rows) {
        Manifest manifest = store.readManifest(rows);
        Contents contents = Contents.of(manifest);
        var labels = new WeightedLabels(model.encoding(store), contents.columns, contents.drawnBy);
        var digests = new RowDigests.Builder(contents.columns);
        DoubleStream.Builder values = DoubleStream.builder();
        DoubleStream.Builder weights = DoubleStream.builder();
        forEachFile(manifest, stored -> {
            digests.add(stored.page());
            for (int row = 0; row < stored.page().size(); row++) {
                values.add(labels.label(stored, row));
                weights.add(labels.weight(stored, row));
            }
        });
        return new Labels(
                digests.build(), values.build().toArray(), weights.build().toArray());
    }

    /** Hands over the files of drawn rows, in order. */
    private void forEachFile(Manifest manifest, Consumer<StoredRows> reader) {
        List<SourceColumn> columns = Contents.of(manifest).columns;
        for (List<FileRef> files : Lists.partition(manifest.children(), FILES_READ_AT_ONCE)) {
            Map<FileRef, byte[]> read = new ConcurrentHashMap<>();
            FanOut.run(files, file -> read.put(file, store.readAll(file)));
            files.forEach(file -> reader.accept(StoredRows.read(columns, Objects.requireNonNull(read.get(file)))));
        }
    }

    private List<ScoringNodes.Piece> score(ScoringNodes.Order order) {
        AtomicLong lastAnswer = new AtomicLong(node.clock().nanos());
        try (var _ = ProgressWatch.follow(() -> new ProgressWatch.Reading(
                Math.min(node.clock().nanos(), lastAnswer.get() + USUAL_SILENCE_MAX.toNanos()),
                "the nodes that score the held-out rows",
                false))) {
            return Optional.of(order)
                    .filter(_ -> suitsTheExecutor(order.subject()))
                    .flatMap(jobNodes::score)
                    .orElseGet(() ->
                            dealOut(order, () -> lastAnswer.set(node.clock().nanos())));
        }
    }

    /**
     * The executor would run a {@code PREDICT} that scoring refuses, such as one that mixes its rows. And the room for a very large one has
     * been set aside outside the job's own memory.
     */
    private boolean suitsTheExecutor(Scorers.Subject subject) {
        try {
            Scorer scorer = scorers.of(subject);
            return scorer.target().isPresent() && !scorer.borrowsMemory();
        } catch (ModelException | ProgramException _) {
            return false;
        }
    }

    /** Has any nodes score the files, as they would a query's rows. Each must load the version for that. */
    private List<ScoringNodes.Piece> dealOut(ScoringNodes.Order order, Runnable answered) {
        Manifest manifest = store.readManifest(order.rows());
        Contents contents = Contents.of(manifest).without(order.without());
        Map<Integer, Scoring> byFirstRow = new TreeMap<>();
        int first = 0;
        for (ScoringNodes.Chosen chosen : order.chosen()) {
            byFirstRow.put(
                    first,
                    new Scoring(order.subject(), contents, manifest.children().get(chosen.file()), chosen));
            first += chosen.size();
        }
        LOG.info(
                "The held-out rows of model '%s' are dealt out to be scored",
                order.subject().model().name());
        List<ScoringNodes.Piece> pieces = new CopyOnWriteArrayList<>();
        dealer.deal(List.copyOf(byFirstRow.entrySet()), (scorer, file) -> {
            Scoring scoring = file.getValue();
            pieces.add(new ScoringNodes.Piece(
                    file.getKey(),
                    scoreOn(scorer, scoring.file, member -> node.rpc().call(member, SCORE, scoring, SCORING_TIMEOUT))));
            answered.run();
        });
        return pieces;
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

    private byte[] scoreHere(Scoring scoring) {
        double quantile = scoring.subject.model().options().quantile();
        return new HeldOutFile(
                        scorers.of(scoring.subject),
                        quantile,
                        scoring.contents.columns,
                        store.readAll(scoring.file),
                        scoring.chosen.positions())
                .losses();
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
