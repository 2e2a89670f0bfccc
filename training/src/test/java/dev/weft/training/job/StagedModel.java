package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Step;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.Feeds;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.protocol.Capacity;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.job.records.Search;
import dev.weft.training.job.records.Searches;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.Trial;
import dev.weft.training.job.search.SearchDriver;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A model on the real stores of four nodes. Nothing computes: a test commits its versions, and says what loss each has. */
public final class StagedModel implements Validator, AutoCloseable {
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");

    public static final Encoding ENCODING = new Encoding(
            List.of(),
            Optional.empty(),
            Optional.empty(),
            1,
            0,
            0,
            Optional.empty(),
            0,
            List.of(),
            Optional.empty(),
            true,
            List.of(),
            0);

    final MemoryCluster cluster = new MemoryCluster();
    final List<ClusterNode> nodes = Stream.generate(cluster::addNode).limit(4).toList();
    final ClusterNode gateway = nodes.getFirst();
    final ClusterPlanner planner = new ClusterPlanner(gateway.membership(), gateway.catalog());
    final Store store;
    final Model model;
    volatile double errorOfGap;
    volatile Runnable whileSampling = () -> {};
    volatile Runnable whileJudging = () -> {};
    volatile Consumer<Version> whileScoring = _ -> {};

    /** That of the latest driver. */
    volatile Clock clock = Clock.SYSTEM;

    private final Path directory;
    private final List<Store> stores;
    private final OpenLease open;
    private final FileRef rows;
    private final List<SearchDriver> drivers = new ArrayList<>();

    StagedModel(Path directory) {
        this.directory = directory;
        stores = nodes.stream()
                .map(node -> StoreNode.start(node, directory.resolve(node.self().id())))
                .toList();
        nodes.forEach(node -> offer(node, 1L << 28));
        store = stores.getFirst();
        open = store.openLease("test");
        rows = store.write(open.lease(), CopyPlacement.table(), ByteBuffer.wrap(Json.toBytes(ENCODING)))
                .ref();
        Map<String, Object> options = Map.of("label", "y", "holdout", 0.1, "hidden", List.of(8L));
        model = new Model(
                "m",
                "id",
                Instant.EPOCH,
                ModelDefinition.of(options, QUERY, Optional.empty()),
                new Model.Inputs(rows, 1, 2, 10, 0));
        update(snapshot -> ModelChanges.create(snapshot, model).build());
    }

    static void offer(ClusterNode node, long memoryBytes) {
        node.membership().publish(Capacity.NAME, () -> new Capacity(1e9, 1, memoryBytes, Map.of()));
    }

    static TrainRequest request(TrainRequest.Extent extent) {
        return new TrainRequest(extent, 0, 0, false, "test", "query", Instant.now());
    }

    RunId submit(TrainRequest.Extent extent, UnaryOperator<Job> kind) {
        var source = new FrozenQuery(QUERY, "", List.of(), List.of(), 0);
        update(snapshot -> Jobs.submit(snapshot, kind.apply(Jobs.draft(snapshot, model, request(extent), source)))
                .build());
        return new RunId(job().id(), 0);
    }

    /** Runs a job of one iteration, and has its result judged. */
    Version train(float loss) {
        RunId run = submit(new TrainRequest.Iterations(1), UnaryOperator.identity());
        commit(job(), job().terms().target().orElseThrow(), loss);
        finish(run);
        return latest();
    }

    void finish(RunId run) {
        assertThat(Stream.generate(() -> new JobFinisher(gateway, store, this).finish(run, Optional.empty()))
                        .filter(outcome -> outcome != JobFinisher.Outcome.OVERTAKEN)
                        .findFirst())
                .contains(JobFinisher.Outcome.ENDED);
    }

    void beginSearch(TrainRequest.Extent extent, int trials) {
        Search search = Search.of(IntStream.rangeClosed(1, trials)
                .mapToObj(number -> Trial.of(number, Map.of("hidden", List.of(number)), Trial.State.WAITING))
                .toList());
        submit(extent, job -> job.searching(search, job.recipe().orElseThrow()));
    }

    /** Begins a search, and takes its trials through the first round, to version 5 and the given losses. */
    List<Version> search(TrainRequest.Extent extent, float... losses) {
        beginSearch(extent, losses.length);
        noteHeldOutRows();
        while (jobsOfSearch().size() < losses.length) {
            update(snapshot -> Searches.next(snapshot, job(), () -> ENCODING, Instant.now(), UnaryOperator.identity())
                    .orElseThrow());
        }
        return jobsOfSearch().stream()
                .map(trial -> endAt(trial, 5, losses[trial.trial().orElseThrow().number() - 1]))
                .toList();
    }

    void noteHeldOutRows() {
        update(snapshot -> Searches.noteHeldOut(snapshot, job(), rows).build());
    }

    Version endAt(Job job, long number, float loss) {
        Version version = commit(job, number, loss);
        end(job, Optional.empty());
        return version;
    }

    void end(Job job, Optional<String> error) {
        update(snapshot -> Jobs.end(snapshot, new RunId(job.id(), 0), error, Instant.now()));
    }

    void computeAgain(Job job, Version lost) {
        Version again = write(job, lost.number(), loss(model, lost, rows));
        update(snapshot -> Jobs.replaceLost(snapshot, new RunId(job.id(), 0), again, open.lease()));
        end(job, Optional.empty());
    }

    private Version commit(Job job, long number, float loss) {
        Version version = write(job, number, loss);
        update(snapshot -> Jobs.commit(
                snapshot,
                new RunId(job.id(), 0),
                job.terms().startVersion(),
                version,
                open.lease(),
                Optional.of(RowCounts.NONE)));
        return version;
    }

    /** The last node writes the one file of the state, and so holds a copy. The fingerprint is the loss. */
    private Version write(Job job, long number, float loss) {
        byte[] bytes = new byte[100_000];
        new Random(number).nextBytes(bytes);
        FileRef file = stores.getLast()
                .write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes))
                .ref();
        Step step = job.recipe().orElseThrow().model().program().step(number);
        List<StoredTile> tiles = new ArrayList<>();
        step.state()
                .forEach((slot, operator) -> tiles.add(new StoredTile(
                        slot, step.operators().get(operator).shape().whole(), new BlockShape(32, 32), file, 0)));
        FileRef manifest = store.writeManifest(
                        open.lease(),
                        CopyPlacement.table(),
                        VersionManifest.of(tiles, LossHistory.EMPTY).toManifest())
                .ref();
        return new Version(
                        number,
                        Instant.EPOCH,
                        Float.toString(loss),
                        2,
                        bytes.length,
                        Optional.empty(),
                        job.id(),
                        manifest)
                .measured(
                        Optional.empty(), Optional.empty(), Optional.of(new Version.HeldOut(rows, Optional.of(loss))));
    }

    /** Lets the real driver go on with the search, on a clock that runs so many times too fast. */
    SearchDriver drive(int pace) {
        long start = System.nanoTime();
        Clock fast = new Clock() {
            @Override
            public long nanos() {
                return (System.nanoTime() - start) * pace;
            }

            @Override
            public void sleep(Duration duration) throws InterruptedException {
                Clock.SYSTEM.sleep(duration.dividedBy(pace));
            }
        };
        clock = fast;
        ClusterNode hurried = Reflection.newProxy(
                ClusterNode.class,
                (_, method, arguments) -> method.getName().equals("clock") ? fast : method.invoke(gateway, arguments));
        Feed feed = Reflection.newProxy(Feed.class, (_, method, _) -> {
            if (method.getName().equals("spool")) {
                whileSampling.run();
            }
            return null;
        });
        drivers.add(new SearchDriver(
                hurried, store, Reflection.newProxy(Feeds.class, (_, _, _) -> feed), this, planner, job()));
        return drivers.getLast();
    }

    void stop() {
        update(snapshot -> Jobs.askToStop(snapshot, job().id()));
    }

    Job.Ending awaitEnd() throws InterruptedException {
        await(() -> !job().isActive());
        return job().ending().orElseThrow();
    }

    Job awaitJobOfSearch() throws InterruptedException {
        await(() -> !job().isActive() || jobsOfSearch().stream().anyMatch(Job::isActive));
        assertThat(job().ending()).as("the search goes on").isEmpty();
        return jobsOfSearch().getLast();
    }

    void await(BooleanSupplier condition) throws InterruptedException {
        var changes = new Semaphore(0);
        try (Registration _ = gateway.catalog().onChange(_ -> changes.release())) {
            var deadline = Deadline.after(Duration.ofSeconds(30));
            while (!condition.getAsBoolean()) {
                assertThat(changes.tryAcquire(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS))
                        .as("the search gets on")
                        .isTrue();
            }
        }
    }

    FileRef fileOf(Version version) {
        return VersionManifest.read(store, version.manifest()).stateFiles().getFirst();
    }

    /** What the disks of the nodes that are up really have. */
    List<Path> copiesOf(Version version) throws IOException {
        String name = fileOf(version).toString();
        List<Path> copies = new ArrayList<>();
        for (Member member : gateway.membership().alive()) {
            try (Stream<Path> files = Files.walk(directory.resolve(member.id()))) {
                files.filter(file -> file.endsWith(name)).forEach(copies::add);
            }
        }
        return copies;
    }

    void lose(Version version) {
        store.discard(fileOf(version));
    }

    void corrupt(Version version) throws IOException {
        for (Path copy : copiesOf(version)) {
            byte[] bytes = Files.readAllBytes(copy);
            bytes[bytes.length / 2] ^= 1;
            Files.write(copy, bytes);
        }
    }

    Job job() {
        return Jobs.all(now()).getLast();
    }

    Version latest() {
        return Versions.latest(now(), model).orElseThrow();
    }

    Optional<Long> published() {
        return Versions.published(now(), model).map(Version::number);
    }

    Snapshot now() {
        return gateway.catalog().snapshot();
    }

    List<Job> jobsOfSearch() {
        return Searches.jobsOf(now(), job());
    }

    private void update(Function<Snapshot, Transaction> change) {
        gateway.catalog().update(change);
    }

    @Override
    public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
        return rows;
    }

    @Override
    public boolean areLost(FileRef drawn) {
        return false;
    }

    @Override
    public float lossWithColumnsOf(Model scored, Version version, FileRef drawn, FileRef others) {
        return loss(scored, version, drawn);
    }

    @Override
    public boolean lackFeaturesOf(Model scored, FileRef drawn) {
        return false;
    }

    @Override
    public float loss(Model scored, Version version, FileRef drawn) {
        whileScoring.accept(version);
        return Float.parseFloat(version.fingerprint());
    }

    @Override
    public float lossOfSharedConstant(Model scored, FileRef drawn, FileRef others) {
        return lossOfBestConstant(scored, drawn);
    }

    @Override
    public float lossOfBestConstant(Model scored, FileRef drawn) {
        whileJudging.run();
        return 1;
    }

    @Override
    public double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef drawn) {
        return errorOfGap;
    }

    @Override
    public double errorOfGapOnAllHeldOutRows(TrainingRecipe recipe, Version version, Scorers.Subject other) {
        return errorOfGap;
    }

    @Override
    public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
        return loss(model, version, rows);
    }

    @Override
    public void close() {
        drivers.forEach(SearchDriver::close);
        open.close();
        stores.forEach(Store::close);
        nodes.forEach(ClusterNode::close);
    }
}
