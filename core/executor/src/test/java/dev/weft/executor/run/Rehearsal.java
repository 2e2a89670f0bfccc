package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Secret;
import dev.weft.executor.Deal;
import dev.weft.executor.FrozenVersion;
import dev.weft.executor.NodeMemory;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunProfile;
import dev.weft.executor.RunSpec;
import dev.weft.language.Interpreter;
import dev.weft.language.KeyedTable;
import dev.weft.language.Operator;
import dev.weft.language.Operator.BatchPart;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.sparse.SparseRows;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a program on executors that talk over real sockets, and in the reference interpreter, on the same batches. */
final class Rehearsal {
    private static final long MEMORY_BYTES = 1L << 30;
    /** With memory to spare, a run that touched the disk would fail. */
    static final Path NO_DISK = Path.of("/dev/null/nowhere");

    /** Fingerprints by version and slot, and losses by iteration. */
    record Outcome(Map<String, Long> fingerprints, Map<Long, Double> losses) {}

    final Program program;
    private final List<Map<Slot, Matrix>> versions = new ArrayList<>();
    private final Map<Long, Double> losses = new TreeMap<>();
    private final KeyedRehearsal keyed;
    private List<RunProfile> profiles;

    /** How often features were read without their zeros, in all runs. */
    final AtomicInteger sparseReads = new AtomicInteger();

    /** What the runs to come are told about their turns. */
    List<Deal> deals = List.of();

    /** Opens a run's account, given its node's budget. */
    LongFunction<NodeMemory.Account> accounts = budget -> new NodeMemory(budget).open(budget);

    /** Runs while the nodes train. They are closed only when it has returned. */
    Consumer<List<Run>> meanwhile = _ -> {};

    Rehearsal(Program program, int lastVersion) {
        this.program = program;
        this.keyed = new KeyedRehearsal(program);
        Map<Slot, Matrix> state = Map.of();
        for (long iteration = 0; iteration <= lastVersion; iteration++) {
            long now = iteration;
            Step step = program.step(now);
            var outcome = new Interpreter(
                            state::get,
                            part -> batch(step, now, part),
                            keyed.state(),
                            input -> KeyedRehearsal.keys(
                                    now,
                                    input,
                                    Span.of(ArithmeticProfile.of(program).batchRows())))
                    .run(step, now);
            keyed.addVersion();
            outcome.result().ifPresent(loss -> losses.put(now, (double) loss.get(0, 0)));
            state = outcome.state();
            versions.add(state);
        }
    }

    /** Predictions with the last version. */
    ForwardRehearsal forward(int rows) {
        return new ForwardRehearsal(program, versions.size() - 1, versions.getLast(), keyed.state(), rows);
    }

    /** Has the next runs predict beside their training, if the program can, once by each layout. */
    void predictMeanwhile(int rows, List<Layout> layouts) {
        if (program.scoring(0, rows).isPresent()) {
            ForwardRehearsal forward = forward(rows);
            meanwhile = runs -> IntStream.range(0, layouts.size())
                    .forEach(number -> assertThat(forward.predict(runs, layouts.get(number), number))
                            .as("predictions by %s", layouts.get(number))
                            .isEqualTo(forward.expected));
        }
    }

    Outcome expected(long fromVersion) {
        Outcome outcome = new Outcome(new TreeMap<>(), new TreeMap<>());
        for (long version = fromVersion + 1; version < versions.size(); version++) {
            for (var slot : versions.get((int) version).entrySet()) {
                outcome.fingerprints().put(version + " " + slot.getKey(), Fingerprint.of(slot.getValue(), 0, 0, 0));
            }
            keyed.addExpected(version, outcome.fingerprints());
            if (losses.containsKey(version)) {
                outcome.losses().put(version, losses.get(version));
            }
        }
        return outcome;
    }

    /** What all nodes wrote to their sockets in the latest run. */
    long bytesSent() {
        return profiles.stream().mapToLong(RunProfile::bytesReceived).sum();
    }

    /** The nodes' profiles of the latest run. */
    List<RunProfile> profiles() {
        return profiles;
    }

    Outcome run(Layout layout, long fromVersion, int threads, Retiling... retilings) throws IOException {
        return run(layout, fromVersion, threads, _ -> MEMORY_BYTES, NO_DISK, retilings);
    }

    /** @param budgets by the node's place in the layout */
    Outcome run(
            Layout layout,
            long fromVersion,
            int threads,
            IntToLongFunction budgets,
            Path scratch,
            Retiling... retilings)
            throws IOException {
        long last = versions.size() - 1;
        int nodes = retilings.length == 0
                ? layout.nodeCount()
                : List.of(retilings).getLast().layout().nodeCount();
        List<NodeExecutor> executors = new ArrayList<>();
        List<RunSpec.Peer> peers = new ArrayList<>();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        for (int node = 0; node < nodes; node++) {
            executors.add(new NodeExecutor(
                    new InetSocketAddress(loopback, 0), new Handshake(Secret.NONE, "n" + node), scratch));
            peers.add(new RunSpec.Peer(
                    "n" + node, loopback.getHostAddress(), executors.getLast().port()));
        }
        Recorder recorder = new Recorder(layout, nodes, fromVersion, last);
        keyed.beginRun();
        String id = UUID.randomUUID().toString();
        try {
            List<Run> runs = new ArrayList<>();
            for (int node = 0; node < nodes; node++) {
                long budget = budgets.applyAsLong(node);
                int self = node;
                List<Retiling> own = Stream.of(retilings)
                        .filter(retiling -> self < retiling.layout().nodeCount())
                        .toList();
                boolean joins = node >= layout.nodeCount();
                RunSpec spec = new RunSpec(
                        id,
                        program,
                        joins ? own.getFirst().joining().orElseThrow().before() : layout,
                        node,
                        peers.subList(0, (joins ? own.getFirst().layout() : layout).nodeCount()),
                        joins ? own.getFirst().from() - 1 : fromVersion,
                        threads,
                        budget,
                        accounts.apply(budget),
                        true);
                runs.add(executors.get(node).start(spec, recorder));
                own.forEach(retiling -> runs.getLast().retile(addressed(retiling, peers)));
                deals.stream()
                        .filter(deal -> deal.from() > spec.lastFixedIteration())
                        .forEach(runs.getLast()::deal);
            }
            runs.forEach(run ->
                    run.allow(last, LongStream.rangeClosed(0, last).boxed().toList()));
            meanwhile.accept(runs);
            recorder.done.join();
            profiles = runs.stream().map(Run::profile).toList();
            return recorder.outcome;
        } finally {
            for (NodeExecutor executor : executors) {
                executor.close();
            }
        }
    }

    /** Has most iterations dealt at random. Many of the weights leave a node no turn, or all. */
    void dealAtRandom(int nodes, Random random) {
        deals = LongStream.range(0, versions.size())
                .filter(_ -> random.nextInt(4) > 0)
                .mapToObj(from -> new Deal(
                        from,
                        new TurnWeights(Stream.generate(
                                        () -> random.nextBoolean() ? 1 : random.nextInt(1, TurnWeights.MAX + 1))
                                .limit(nodes)
                                .toList())))
                .toList();
    }

    /** A retiling to more nodes, whose addresses a run fills in. */
    static Retiling joining(long from, Layout before, Layout after) {
        return new Retiling(from, after, Optional.of(new Retiling.Joining(before, List.of())));
    }

    private static Retiling addressed(Retiling retiling, List<RunSpec.Peer> peers) {
        return new Retiling(
                retiling.from(),
                retiling.layout(),
                retiling.joining()
                        .map(Retiling.Joining::before)
                        .map(before -> new Retiling.Joining(
                                before,
                                peers.subList(
                                        before.nodeCount(), retiling.layout().nodeCount()))));
    }

    static Matrix batch(Step step, long iteration, BatchPart part) {
        Rect whole = step.operators().stream()
                .filter(operator -> operator instanceof Operator.Batch batch && batch.part() == part)
                .map(Operator.Batch.class::cast)
                .map(batch -> Rect.of(
                        batch.shape().rows(),
                        batch.firstColumn() + batch.shape().cols()))
                .reduce(Rect::hull)
                .orElseThrow();
        Matrix batch = Matrix.zeros(whole.rows().length(), whole.cols().length());
        double density = step.operators().stream()
                .filter(operator -> operator instanceof Operator.Batch other && other.part() == part)
                .mapToDouble(operator -> (double) ((Operator.Batch) operator).nonZeros()
                        / operator.shape().cols())
                .min()
                .orElseThrow();
        SplittableRandom random = new SplittableRandom(iteration * 8 + part.ordinal());
        for (int row = 0; row < batch.rows(); row++) {
            int hot = random.nextInt(batch.cols());
            for (int col = 0; col < batch.cols(); col++) {
                boolean oneHot = part == BatchPart.LABELS && batch.cols() > 1;
                double value = part == BatchPart.WEIGHTS ? random.nextDouble() : random.nextGaussian();
                boolean absent = density < 1 && random.nextDouble() >= density;
                batch.set(row, col, oneHot ? (col == hot ? 1 : 0) : absent ? 0 : (float) value);
            }
        }
        return batch;
    }

    private final class Recorder implements RunCallbacks {
        final Outcome outcome = new Outcome(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        final CompletableFuture<Void> done = new CompletableFuture<>();
        private final AtomicInteger running;
        private final Map<Span, FrozenVersion> beingSaved = new ConcurrentHashMap<>();
        private final int block;
        private final long fromVersion;
        private final long last;

        Recorder(Layout layout, int nodes, long fromVersion, long last) {
            this.running = new AtomicInteger(nodes);
            this.block = layout.block();
            this.fromVersion = fromVersion;
            this.last = last;
        }

        @Override
        public void readState(Slot slot, Rect rect, Matrix into) {
            versions.get((int) fromVersion).get(slot).window(rect).copyTo(into);
        }

        @Override
        public void readBatch(long iteration, BatchPart part, Rect rect, Matrix into) {
            batch(program.step(iteration), iteration, part).window(rect).copyTo(into);
        }

        @Override
        public SparseRows readNonZeros(long iteration, Rect rect) {
            sparseReads.incrementAndGet();
            Matrix dense = batch(program.step(iteration), iteration, BatchPart.FEATURES)
                    .window(rect);
            SparseRows.Builder rows = new SparseRows.Builder(dense.rows());
            for (int row = 0; row < dense.rows(); row++) {
                for (int col = 0; col < dense.cols(); col++) {
                    if (dense.get(row, col) != 0) {
                        rows.add(col, dense.get(row, col));
                    }
                }
                rows.endRow();
            }
            return rows.build();
        }

        @Override
        public SparseRows readKeys(long iteration, int input, Span rows) {
            return KeyedRehearsal.keys(iteration, input, rows);
        }

        @Override
        public void readRows(KeyedTable table, Span buckets, ObjLongConsumer<Matrix> consumer) {
            keyed.read(fromVersion, table, buckets, consumer);
        }

        /** Keyed rows are updated in place, so they are read only when the next iteration has had its chance to spoil them. */
        @Override
        public void keep(FrozenVersion version) {
            if (!version.rows().isEmpty()) {
                Optional.ofNullable(beingSaved.put(version.rows().getFirst().buckets(), version))
                        .ifPresent(this::save);
            }
            if (version.rows().isEmpty() || version.number() == last) {
                save(version);
            }
        }

        private void save(FrozenVersion version) {
            try (version) {
                version.rows().forEach(rows -> keyed.addFound(version.number(), rows, outcome.fingerprints()));
                version.forEachTile(tile -> {
                    int row = tile.rect().rows().from();
                    int col = tile.rect().cols().from();
                    if (row % block != 0 || col % block != 0) {
                        throw new AssertionError("not whole blocks: " + tile);
                    }
                    long fingerprint = Fingerprint.of(tile.values(), 0, row, col);
                    outcome.fingerprints().merge(version.number() + " " + tile.slot(), fingerprint, Long::sum);
                });
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
        }

        @Override
        public void finished(long iteration, OptionalDouble loss) {
            loss.ifPresent(value -> outcome.losses().merge(iteration, value, Double::sum));
            if (iteration == last && running.decrementAndGet() == 0) {
                done.complete(null);
            }
        }

        @Override
        public void failed(int peer, Throwable cause) {
            done.completeExceptionally(cause);
        }
    }
}
