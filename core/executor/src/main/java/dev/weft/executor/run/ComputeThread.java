package dev.weft.executor.run;

import dev.weft.executor.CriticalPath;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunSpec;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.flow.Dataflow.Access;
import dev.weft.executor.flow.FrameExecution;
import dev.weft.executor.flow.ReadyOperation;
import dev.weft.executor.flow.ReadyQueue;
import dev.weft.executor.keyed.KeyExchange;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.language.Operator;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.ShiftedColumns;
import dev.weft.tensor.Span;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.wire.MatrixCodec;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** One thread's loop, which takes the most urgent operation and calls its kernel. */
final class ComputeThread {
    private static final int FORMULAS_CACHED_MAX = 4096;

    private final ReadyQueue readyQueue;
    private final MemoryPool pool;
    private final RunLinks links;
    private final KeyExchange keys;
    private final RunCallbacks runCallbacks;
    private final RunMeter meter;
    private final MatrixCodec.Effort effort;
    private final boolean skipsZeros;
    private final PinnedBlocks pinnedBlocks = new PinnedBlocks();
    private final Map<Operator.Apply, Elementwise> formulas = new IdentityHashMap<>();

    ComputeThread(
            ReadyQueue readyQueue,
            MemoryPool pool,
            RunLinks links,
            KeyExchange keys,
            RunCallbacks runCallbacks,
            RunMeter meter,
            RunSpec spec) {
        this.readyQueue = readyQueue;
        this.pool = pool;
        this.links = links;
        this.keys = keys;
        this.runCallbacks = runCallbacks;
        this.meter = meter;
        this.effort = spec.layout().wire();
        this.skipsZeros = spec.skipsZeros();
    }

    void work(ReadyQueue.Lane lane) throws InterruptedException {
        RunMeter.Stopwatch stopwatch = meter.stopwatch(lane);
        ReadyOperation finished = null;
        while (true) {
            ReadyOperation readyOperation = readyQueue.next(lane, finished);
            finished = null;
            stopwatch.begin(readyOperation);
            if (readyOperation.work() instanceof Work.RequestVectors(var lookup)) {
                // This thread does not wait. The thread that receives the last answer ends the operation.
                keys.request(
                        readyOperation.iteration(),
                        lookup,
                        readyOperation.operation().accesses().getFirst().rect().rows(),
                        () -> readyQueue.done(readyOperation));
                stopwatch.end(readyOperation);
                continue;
            }
            pool.patiently(() -> attempt(readyOperation));
            stopwatch.end(readyOperation);
            finished = readyOperation;
        }
    }

    /**
     * Tries an operation. It gets all its memory before it changes any, so one that finds no room can be begun again.
     */
    private ReadyOperation attempt(ReadyOperation readyOperation) {
        try (pinnedBlocks) {
            run(readyOperation);
            return readyOperation;
        }
    }

    private Matrix read(FrameExecution frameExecution, Access access) {
        return pinnedBlocks.read(frameExecution.held(access));
    }

    private Matrix write(FrameExecution frameExecution, Access access) {
        return pinnedBlocks.write(frameExecution.held(access));
    }

    private void run(ReadyOperation readyOperation) {
        FrameExecution frameExecution = readyOperation.pass();
        List<Access> accesses = readyOperation.operation().accesses();
        Access first = accesses.getFirst();
        Access last = accesses.getLast();
        switch (readyOperation.work()) {
            case Work.Pack pack -> pack(frameExecution, pack, first, last);
            case Work.Multiply(var terms, var summation, var _)
            when readyOperation.operation().task().writesWide() ->
                Products.multiplyPartial(
                        frameExecution.packed(first, pinnedBlocks),
                        Span.of(last.rect().rows().length()),
                        frameExecution.packed(accesses.get(1), pinnedBlocks),
                        readyOperation.operation().strip(),
                        write(frameExecution, last),
                        continuesOwnSums(readyOperation),
                        summation,
                        terms.from());
            case Work.MultiplyUnpacked(var product, var terms, var _)
            when readyOperation.operation().task().writesWide() ->
                Products.multiplyPartial(
                        read(frameExecution, first),
                        product.transposeLeft(),
                        read(frameExecution, accesses.get(1)),
                        product.transposeRight(),
                        write(frameExecution, last),
                        continuesOwnSums(readyOperation),
                        product.summation(),
                        terms.from());
            case Work.AddSums _ -> PartialSums.add(read(frameExecution, first), write(frameExecution, last));
            case Work.FinishSums _ -> PartialSums.finish(read(frameExecution, first), write(frameExecution, last));
            case Work.Multiply multiply -> {
                Matrix sums = write(frameExecution, last);
                Products.multiply(
                        frameExecution.packed(first, pinnedBlocks),
                        Span.of(sums.rows()),
                        frameExecution.packed(accesses.get(1), pinnedBlocks),
                        readyOperation.operation().strip(),
                        sums,
                        multiply.continues() || continuesOwnSums(readyOperation),
                        multiply.summation(),
                        multiply.terms().from());
            }
            case Work.MultiplyUnpacked(var product, var terms, boolean continues) ->
                Products.multiply(
                        read(frameExecution, first),
                        product.transposeLeft(),
                        read(frameExecution, accesses.get(1)),
                        product.transposeRight(),
                        write(frameExecution, last),
                        continues || continuesOwnSums(readyOperation),
                        product.summation(),
                        terms.from());
            case Work.MultiplySparse(var product, var terms, var _, boolean continues) ->
                SparseProducts.multiply(
                        frameExecution.sparse(first),
                        product.transposeLeft(),
                        read(frameExecution, accesses.get(1)),
                        write(frameExecution, last),
                        continues || continuesOwnSums(readyOperation),
                        product.summation(),
                        terms.from());
            case Work.Compute(var apply) -> compute(readyOperation, apply);
            case Work.Aggregate(var reduce, boolean continues) -> {
                if (reduce.over() == Operator.Axis.ROWS) {
                    Folds.rows(
                            reduce.fold(),
                            read(frameExecution, first),
                            write(frameExecution, last),
                            continues || continuesOwnSums(readyOperation));
                } else {
                    Folds.cols(reduce.fold(), read(frameExecution, first), write(frameExecution, last), continues);
                }
            }
            case Work.Transpose _ -> Transposes.copy(read(frameExecution, first), write(frameExecution, last));
            case Work.ShiftColumns(int offset) ->
                ShiftedColumns.copy(
                        read(frameExecution, first),
                        offset + last.rect().cols().from() - first.rect().cols().from(),
                        write(frameExecution, last));
            case Work.Orthogonalize(int side) ->
                OrthogonalTiles.apply(read(frameExecution, first), side, write(frameExecution, last));
            case Work.Copy _ -> read(frameExecution, first).copyTo(write(frameExecution, last));
            case Work.Await _, Work.RequestVectors _ -> {}
            case Work.LookUp(var lookup) ->
                keys.lookUp(readyOperation.iteration(), lookup, last.rect().rows(), write(frameExecution, last));
            case Work.Scatter scatter ->
                keys.scatter(readyOperation.iteration(), scatter, first.rect().rows(), read(frameExecution, first));
            case Work.Fetch fetch
            when fetch.sparse() ->
                frameExecution.fillSparse(
                        last,
                        rect -> runCallbacks.readNonZeros(
                                readyOperation.iteration(),
                                new Rect(rect.rows(), rect.cols().shift(fetch.firstColumn()))));
            case Work.Fetch(var part, int firstColumn, var _) ->
                runCallbacks.readBatch(
                        readyOperation.iteration(),
                        part,
                        new Rect(last.rect().rows(), last.rect().cols().shift(firstColumn)),
                        write(frameExecution, last));
            case Work.Send send -> send(readyOperation, send);
            case Work.Receive receive -> {
                pinnedBlocks.add(readyOperation.message().block(), false);
                if (receive.continues()) {
                    Matrix gate = accesses.size() > 1 ? read(frameExecution, first) : null;
                    MatrixCodec.decodeSums(readyOperation.message().bytes(), gate, write(frameExecution, last), true);
                } else {
                    MatrixCodec.decode(readyOperation.message().bytes(), write(frameExecution, last));
                }
                readyOperation.message().block().release();
            }
            case Work.Import _ ->
                frameExecution.adopt(last, readyOperation.cell().tile(), pinnedBlocks);
            case Work.Export _ ->
                readyQueue.fill(readyOperation, frameExecution.held(first).share());
            case Work.Keep(var slot) -> {
                if (runCallbacks.watchesState() && !Folds.allFinite(read(frameExecution, first))) {
                    readyQueue.setLoss(readyOperation.iteration(), Double.NaN);
                }
                readyQueue.offerTile(
                        readyOperation.iteration(),
                        new ReadyQueue.Kept(
                                slot, first.rect(), frameExecution.held(first).share()));
            }
            case Work.ReportLoss _ ->
                readyQueue.setLoss(
                        readyOperation.iteration(), read(frameExecution, first).get(0, 0));
        }
    }

    /** Whether the operation is a sum over the batch that goes on from where the previous rows left it. */
    private static boolean continuesOwnSums(ReadyOperation readyOperation) {
        return !readyOperation.operation().firstSlice()
                && !readyOperation.operation().task().write().orElseThrow().sliced();
    }

    private void pack(FrameExecution frameExecution, Work.Pack pack, Access source, Access target) {
        Matrix matrix = read(frameExecution, source);
        int rows = pack.transpose() ? matrix.cols() : matrix.rows();
        int cols = pack.transpose() ? matrix.rows() : matrix.cols();
        MemoryPool.Block block = pool.allocate(
                pack.left()
                        ? Products.leftBytes(rows, cols, pack.quantization())
                        : Products.rightBytes(rows, cols, pack.quantization()));
        Packed packed = pack.left()
                ? Products.packLeft(matrix, pack.transpose(), pack.reversed(), pack.quantization(), block.memory())
                : Products.packRight(matrix, pack.transpose(), pack.reversed(), pack.quantization(), block.memory());
        frameExecution.setPacked(target, block, skipsZeros && !pack.left() ? Products.skippingZeros(packed) : packed);
    }

    private void compute(ReadyOperation readyOperation, Operator.Apply apply) {
        List<Access> accesses = readyOperation.operation().accesses();
        Matrix[] inputs = new Matrix[accesses.size() - 1];
        for (int input = 0; input < inputs.length; input++) {
            inputs[input] = read(readyOperation.pass(), accesses.get(input));
        }
        double[] parameters = new double[apply.parameters().size()];
        for (int parameter = 0; parameter < parameters.length; parameter++) {
            parameters[parameter] = apply.parameters().get(parameter).at(readyOperation.iteration());
        }
        if (formulas.size() > FORMULAS_CACHED_MAX) {
            formulas.clear();
        }
        Rect rect = accesses.getLast().rect();
        formulas.computeIfAbsent(apply, _ -> Elementwise.compile(apply.formula()))
                .apply(
                        inputs,
                        parameters,
                        write(readyOperation.pass(), accesses.getLast()),
                        rect.rows().from(),
                        rect.cols().from());
    }

    private void send(ReadyOperation readyOperation, Work.Send send) {
        List<Access> accesses = readyOperation.operation().accesses();
        Matrix values = read(readyOperation.pass(), accesses.getFirst());
        Matrix gate = accesses.size() > 1 ? read(readyOperation.pass(), accesses.get(1)) : null;
        MemoryPool.Block block = pool.allocate(MatrixCodec.maxBytes(values.rows(), values.cols()));
        Task task = readyOperation.operation().task();
        int length = BlockMessage.checkedLength(
                task.reads().getFirst().wide()
                        ? MatrixCodec.encodeSums(values, gate, block.memory())
                        : MatrixCodec.encode(values, gate, effort, block.memory()));
        block.trim(length);
        int row = readyOperation.operation().rows().from();
        int checksum = LinkProtocol.checksum(block.memory().asSlice(0, length));
        CriticalPath path = readyOperation.path().then(CriticalPath.Part.CODING, System.nanoTime());
        BlockMessage message = new BlockMessage(
                readyOperation.frame(),
                send.transfer(),
                row,
                block,
                length,
                checksum,
                readyOperation.iteration(),
                path);
        message.maySpill();
        for (List<Integer> route : task.routes(readyOperation.operation().rows())) {
            block.retain();
            links.send(message, route);
        }
        block.release();
    }
}
