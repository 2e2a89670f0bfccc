package dev.weft.executor.run;

import dev.weft.executor.ForwardSpec;
import dev.weft.executor.flow.Aside;
import dev.weft.executor.flow.Dataflow;
import dev.weft.executor.flow.Dataflow.Access;
import dev.weft.executor.flow.FrameExecution;
import dev.weft.executor.flow.ReadyOperation;
import dev.weft.executor.flow.ReadyQueue;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.Slot;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;

/**
 * One node's part in a forward pass beside training. The run's compute threads and links do the work, and this reads the inputs and
 * reports the predictions. Other nodes wait for its messages, so it goes on with zeros if an input cannot be read.
 */
final class ForwardShare {
    /** Sparse features pass through a dense matrix of about this many elements. */
    private static final int DENSE_ELEMENTS = 1 << 20;

    private final ForwardSpec order;
    private final ForwardSpec.Callbacks callbacks;
    private final ReadyQueue readyQueue;
    private final MemoryPool pool;
    private final RunThreads threads;

    /** The weights that later rounds need again, by the operation that imports them. */
    private final Map<Integer, PooledMatrix> weights = new HashMap<>();

    private Optional<RuntimeException> failure = Optional.empty();

    /** The rows of the order that the present round has. The rest of a last round is padding. */
    private Span round = Span.of(0);

    ForwardShare(
            ForwardSpec order,
            ForwardSpec.Callbacks callbacks,
            ReadyQueue readyQueue,
            MemoryPool pool,
            RunThreads threads) {
        this.order = order;
        this.callbacks = callbacks;
        this.readyQueue = readyQueue;
        this.pool = pool;
        this.threads = threads;
    }

    /** The frames of the iterations have the numbers from 0 up. */
    static boolean hasFrame(long number) {
        return number < 0;
    }

    /** Returns the first failure of a callback. */
    Optional<RuntimeException> run(Dataflow flow, int roundRows) throws InterruptedException {
        Aside aside = readyQueue.openAside();
        for (int first = 0; first < order.rows(); first += roundRows) {
            round = new Span(first, Math.min(order.rows(), first + roundRows));
            long number = Long.MIN_VALUE + ((long) order.number() << Integer.SIZE) + first;
            var frame = new FrameExecution(number, order.version() + 1, flow, pool, aside);
            readyQueue.begin(frame);
            for (var next = readyQueue.nextAside(frame); next.isPresent(); next = readyQueue.nextAside(frame)) {
                ReadyOperation readyOperation = next.get();
                readyQueue.done(pool.patiently(() -> attempt(readyOperation)));
            }
        }
        return failure;
    }

    private ReadyOperation attempt(ReadyOperation readyOperation) {
        FrameExecution frame = readyOperation.pass();
        Access access = readyOperation.operation().accesses().getFirst();
        try (var pinned = new PinnedBlocks()) {
            switch (readyOperation.work()) {
                case Work.Import(Slot slot) -> {
                    int index = readyOperation.operation().index();
                    frame.adopt(access, weights.computeIfAbsent(index, _ -> load(slot, access.rect())), pinned);
                    if (round.to() == order.rows()) {
                        Optional.ofNullable(weights.remove(index)).ifPresent(PooledMatrix::release);
                    }
                }
                case Work.Fetch fetch when fetch.sparse() -> frame.fillSparse(access, rect -> nonZeros(fetch, rect));
                case Work.Fetch fetch -> features(fetch, access.rect(), pinned.write(frame.held(access)));
                case Work.LookUp(var lookup) -> {
                    Matrix vectors = pinned.write(frame.held(access));
                    vectors.clear();
                    onRealRows(access.rect(), vectors, (rows, into) -> callbacks.lookUp(lookup, rows, into));
                }
                case Work.Predict _ -> onRealRows(access.rect(), pinned.read(frame.held(access)), callbacks::predicted);
                default -> {}
            }
        }
        return readyOperation;
    }

    private PooledMatrix load(Slot slot, Rect rect) {
        PooledMatrix tile = PooledMatrix.allocate(pool, rect);
        unlessFailed(() -> callbacks.readState(slot, rect, tile.matrix()));
        if (failure.isPresent()) {
            tile.matrix().clear();
        }
        tile.block().maySpill(() -> Long.MAX_VALUE);
        return tile;
    }

    private void features(Work.Fetch fetch, Rect rect, Matrix all) {
        all.clear();
        Span cols = rect.cols().shift(fetch.firstColumn());
        onRealRows(rect, all, (rows, into) -> callbacks.readFeatures(new Rect(rows, cols), into));
    }

    private SparseRows nonZeros(Work.Fetch fetch, Rect rect) {
        int width = rect.cols().length();
        var entries = new SparseRows.Builder(rect.rows().length());
        Matrix dense =
                Matrix.zeros(Math.clamp(DENSE_ELEMENTS / width, 1, rect.rows().length()), width);
        for (int first = rect.rows().from(); first < rect.rows().to(); first += dense.rows()) {
            Span rows = Span.of(dense.rows()).shift(first).intersect(rect.rows());
            features(fetch, new Rect(rows, rect.cols()), dense);
            for (int row = 0; row < rows.length(); row++) {
                for (int col = 0; col < width; col++) {
                    if (dense.get(row, col) != 0) {
                        entries.add(col, dense.get(row, col));
                    }
                }
                entries.endRow();
            }
        }
        return entries.build();
    }

    /** Calls back with those rows of a rectangle that are no padding, as the order numbers them, and with their part of its matrix. */
    private void onRealRows(Rect rect, Matrix values, BiConsumer<Span, Matrix> callback) {
        Span wanted = rect.rows().shift(round.from());
        if (wanted.overlaps(round)) {
            Span rows = wanted.intersect(round);
            unlessFailed(() -> callback.accept(rows, values.window(Rect.of(rows.length(), values.cols()))));
        }
    }

    private void unlessFailed(Runnable callback) {
        try {
            if (failure.isEmpty()) {
                callback.run();
            }
        } catch (RuntimeException e) {
            failure = Optional.of(e);
        }
        // The callback may have swallowed the interrupt.
        if (threads.isStopped()) {
            throw new CancellationException("The run has stopped");
        }
    }
}
