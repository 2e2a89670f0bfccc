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
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.ShiftedColumns;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.Values;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.FinishedProducts;
import dev.weft.tensor.product.OrthogonalTiles;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.product.Transposes;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.wire.MatrixCodec;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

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

    /** Rounded rows are widened into a copy, for the kernels that take only floats. */
    private Matrix read(FrameExecution frameExecution, Access access) {
        if (!access.isRounded()) {
            return pinnedBlocks.read(frameExecution.held(access));
        }
        Matrix floats = pinnedBlocks.temporary(pool, access.rect());
        frameExecution.rounded(access, false, pinnedBlocks).copyTo(floats);
        return floats;
    }

    private Values readAsHeld(FrameExecution frameExecution, Access access) {
        return access.isRounded() ? frameExecution.rounded(access, false, pinnedBlocks) : read(frameExecution, access);
    }

    private Values operand(FrameExecution frameExecution, Access access, Quantization packing) {
        return packing == Quantization.NONE ? read(frameExecution, access) : readAsHeld(frameExecution, access);
    }

    private Matrix write(FrameExecution frameExecution, Access access) {
        return pinnedBlocks.write(frameExecution.held(access));
    }

    private Values writeAsHeld(FrameExecution frameExecution, Access access) {
        return access.isRounded() ? frameExecution.rounded(access, true, pinnedBlocks) : write(frameExecution, access);
    }

    private void run(ReadyOperation readyOperation) {
        FrameExecution frameExecution = readyOperation.pass();
        List<Access> accesses = readyOperation.operation().accesses();
        Access first = accesses.getFirst();
        Access last = accesses.getLast();
        switch (readyOperation.work()) {
            case Work.Pack pack -> pack(frameExecution, pack, first, last);
            case Work.Multiply multiply -> multiply(readyOperation, multiply);
            case Work.MultiplyUnpacked multiply -> multiply(readyOperation, multiply);
            case Work.AddSums _ -> PartialSums.add(read(frameExecution, first), write(frameExecution, last));
            case Work.FinishSums _ -> PartialSums.finish(read(frameExecution, first), write(frameExecution, last));
            case Work.MultiplySparse(var product, var terms, var _, boolean continues) ->
                SparseProducts.multiply(
                        frameExecution.sparse(first),
                        product.transposeLeft(),
                        read(frameExecution, accesses.get(1)),
                        write(frameExecution, last),
                        continues || continuesOwnSums(readyOperation),
                        product.summation(),
                        terms.from());
            case Work.Compute(var apply) ->
                formulaOf(apply)
                        .apply(
                                inputs(frameExecution, accesses.subList(0, accesses.size() - 1))
                                        .toArray(Values[]::new),
                                parametersOf(apply, readyOperation),
                                writeAsHeld(frameExecution, last),
                                last.rect().rows().from(),
                                last.rect().cols().from());
            case Work.Aggregate(var reduce, boolean continues) -> {
                if (reduce.over() == Operator.Axis.ROWS) {
                    Folds.rows(
                            reduce.fold(),
                            readAsHeld(frameExecution, first),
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
            case Work.Orthogonalize(int side, boolean integers) ->
                OrthogonalTiles.apply(read(frameExecution, first), side, integers, write(frameExecution, last));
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
                    Values gate = accesses.size() > 1 ? readAsHeld(frameExecution, first) : null;
                    MatrixCodec.decodeSums(readyOperation.message().bytes(), gate, write(frameExecution, last));
                } else if (last.isRounded()) {
                    receive(readyOperation.message().bytes(), frameExecution.rounded(last, true, pinnedBlocks));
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
            case Work.Predict _ -> throw new IllegalStateException("A forward pass reports on its own thread");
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
        Values matrix = operand(frameExecution, source, pack.quantization());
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

    private void multiply(ReadyOperation readyOperation, Work.MultiplyUnpacked multiply) {
        FrameExecution frameExecution = readyOperation.pass();
        List<Access> accesses = readyOperation.operation().accesses();
        Operator.Product product = multiply.product();
        Summation summation = product.summation();
        Values left = operand(frameExecution, accesses.get(0), summation.left());
        Values right = operand(frameExecution, accesses.get(1), summation.right());
        Matrix sums = write(frameExecution, accesses.getLast());
        boolean continues = multiply.continues() || continuesOwnSums(readyOperation);
        int firstTerm = multiply.terms().from();
        if (readyOperation.operation().task().writesWide()) {
            Products.multiplyPartial(
                    left,
                    product.transposeLeft(),
                    right,
                    product.transposeRight(),
                    sums,
                    continues,
                    summation,
                    firstTerm);
        } else {
            Products.multiply(
                    left,
                    product.transposeLeft(),
                    right,
                    product.transposeRight(),
                    sums,
                    continues,
                    summation,
                    firstTerm);
        }
    }

    private void multiply(ReadyOperation readyOperation, Work.Multiply multiply) {
        FrameExecution frameExecution = readyOperation.pass();
        List<Access> accesses = readyOperation.operation().accesses();
        Access result = accesses.getLast();
        Packed left;
        Span rows = Span.of(result.rect().rows().length());
        if (accesses.getFirst().isRounded()) {
            RoundedRows rounded = frameExecution.rounded(accesses.getFirst(), false, pinnedBlocks);
            left = rounded.operand();
            rows = rounded.operandRows();
        } else {
            left = frameExecution.packed(accesses.getFirst(), pinnedBlocks);
        }
        Packed right = frameExecution.packed(accesses.get(1), pinnedBlocks);
        Span cols = readyOperation.operation().strip();
        Summation summation = multiply.summation();
        int firstTerm = multiply.terms().from();
        boolean continues = multiply.continues() || continuesOwnSums(readyOperation);
        if (multiply.finish().isPresent()) {
            Work.Finish finish = multiply.finish().get();
            List<Values> inputs = inputs(frameExecution, accesses.subList(2, accesses.size() - 1));
            Matrix earlier = finish.continues() ? (Matrix) inputs.remove(finish.input()) : null;
            FinishedProducts.multiply(
                    left, rows, right, cols, earlier, summation, firstTerm, finisher(readyOperation, finish, inputs));
        } else if (readyOperation.operation().task().writesWide()) {
            Products.multiplyPartial(
                    left, rows, right, cols, write(frameExecution, result), continues, summation, firstTerm);
        } else {
            Products.multiply(left, rows, right, cols, write(frameExecution, result), continues, summation, firstTerm);
        }
    }

    /** Applies a formula to each tile of a product's sums, and to the same part of its other inputs. */
    private BiConsumer<Rect, Matrix> finisher(ReadyOperation readyOperation, Work.Finish finish, List<Values> others) {
        Access result = readyOperation.operation().accesses().getLast();
        Values out = writeAsHeld(readyOperation.pass(), result);
        Elementwise formula = formulaOf(finish.apply());
        double[] parameters = parametersOf(finish.apply(), readyOperation);
        Values[] inputs = new Values[others.size() + 1];
        return (tile, sums) -> {
            inputs[finish.input()] = sums;
            for (int other = 0; other < others.size(); other++) {
                Values input = others.get(other);
                inputs[other < finish.input() ? other : other + 1] = input.window(new Rect(
                        input.rows() == 1 ? Span.of(1) : tile.rows(), input.cols() == 1 ? Span.of(1) : tile.cols()));
            }
            formula.apply(
                    inputs,
                    parameters,
                    out.window(tile),
                    result.rect().rows().from() + tile.rows().from(),
                    result.rect().cols().from() + tile.cols().from());
        };
    }

    private List<Values> inputs(FrameExecution frameExecution, List<Access> accesses) {
        List<Values> inputs = new ArrayList<>();
        for (Access access : accesses) {
            inputs.add(readAsHeld(frameExecution, access));
        }
        return inputs;
    }

    private static double[] parametersOf(Operator.Apply apply, ReadyOperation readyOperation) {
        double[] parameters = new double[apply.parameters().size()];
        for (int parameter = 0; parameter < parameters.length; parameter++) {
            parameters[parameter] = apply.parameters().get(parameter).at(readyOperation.iteration());
        }
        return parameters;
    }

    private Elementwise formulaOf(Operator.Apply apply) {
        if (formulas.size() > FORMULAS_CACHED_MAX) {
            formulas.clear();
        }
        return formulas.computeIfAbsent(apply, _ -> Elementwise.compile(apply.formula()));
    }

    private void receive(MemorySegment message, RoundedRows target) {
        if (!MatrixCodec.decodeRounded(message, target)) {
            Matrix floats = pinnedBlocks.temporary(pool, Rect.of(target.rows(), target.cols()));
            MatrixCodec.decode(message, floats);
            target.round(floats);
        }
    }

    private void send(ReadyOperation readyOperation, Work.Send send) {
        List<Access> accesses = readyOperation.operation().accesses();
        Task task = readyOperation.operation().task();
        MemoryPool.Block block;
        long written;
        FrameExecution pass = readyOperation.pass();
        if (task.reads().getFirst().wide()) {
            Matrix sums = read(pass, accesses.getFirst());
            Values gate = accesses.size() > 1 ? readAsHeld(pass, accesses.get(1)) : null;
            block = pool.allocate(MatrixCodec.maxBytes(sums.rows(), sums.cols()));
            written = MatrixCodec.encodeSums(sums, gate, effort, block.memory());
        } else if (readAsHeld(pass, accesses.getFirst()) instanceof RoundedRows rounded && rounded.isSelfContained()) {
            block = pool.allocate(MatrixCodec.maxBytes(rounded));
            written = MatrixCodec.encode(rounded, effort, block.memory());
        } else {
            Matrix values = read(pass, accesses.getFirst());
            Matrix gate = accesses.size() > 1 ? read(pass, accesses.get(1)) : null;
            block = pool.allocate(MatrixCodec.maxBytes(values.rows(), values.cols()));
            written = MatrixCodec.encode(values, gate, effort, block.memory());
        }
        int length = BlockMessage.checkedLength(written);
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
