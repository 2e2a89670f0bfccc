package dev.weft.trainer.exec.run;

import dev.weft.algebra.Operator;
import dev.weft.planner.task.Relay;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import dev.weft.tensor.wire.Wire;
import dev.weft.trainer.exec.Host;
import dev.weft.trainer.exec.flow.Agenda;
import dev.weft.trainer.exec.flow.Dataflow.Access;
import dev.weft.trainer.exec.flow.Firing;
import dev.weft.trainer.exec.flow.Message;
import dev.weft.trainer.exec.flow.Pass;
import dev.weft.trainer.exec.memory.Pins;
import dev.weft.trainer.exec.memory.Pool;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** One thread's loop: takes the most urgent firing, and calls its kernel. */
final class Worker {
    private static final int FORMULAS_CACHED_MAX = 4096;

    private final Agenda agenda;
    private final Pool pool;
    private final Links links;
    private final Host host;
    private final Meter meter;
    private final Wire.Effort effort;
    private final Pins pins = new Pins();
    private final Map<Operator.Apply, Elementwise> formulas = new IdentityHashMap<>();

    Worker(Agenda agenda, Pool pool, Links links, Host host, Meter meter, Wire.Effort effort) {
        this.agenda = agenda;
        this.pool = pool;
        this.links = links;
        this.host = host;
        this.meter = meter;
        this.effort = effort;
    }

    void work(Agenda.Lane lane) throws InterruptedException {
        Meter.Stopwatch stopwatch = meter.stopwatch(lane);
        while (true) {
            Firing firing = agenda.take(lane);
            stopwatch.begin();
            pool.patiently(() -> attempt(firing));
            stopwatch.end(firing);
            agenda.done(firing);
        }
    }

    /** An operation gets all its memory before it changes any, so one that finds no room can be begun again. */
    private Firing attempt(Firing firing) {
        try (pins) {
            run(firing);
            return firing;
        }
    }

    private Matrix read(Pass pass, Access access) {
        return pins.read(pass.held(access));
    }

    private Matrix write(Pass pass, Access access) {
        return pins.write(pass.held(access));
    }

    private void run(Firing firing) {
        Pass pass = firing.pass();
        List<Access> accesses = firing.operation().accesses();
        Access first = accesses.getFirst();
        Access last = accesses.getLast();
        switch (firing.work()) {
            case Work.Pack pack -> pack(pass, pack, first, last);
            case Work.Multiply multiply -> {
                Matrix sums = write(pass, last);
                Products.multiply(
                        pass.packed(first, pins),
                        Span.of(sums.rows()),
                        pass.packed(accesses.get(1), pins),
                        Span.of(sums.cols()),
                        sums,
                        multiply.continues() || continuesOwnSums(firing));
            }
            case Work.MultiplyUnpacked(var product, var _, boolean continues) ->
                Products.multiply(
                        read(pass, first),
                        product.transposeLeft(),
                        read(pass, accesses.get(1)),
                        product.transposeRight(),
                        write(pass, last),
                        continues || continuesOwnSums(firing));
            case Work.Compute(var apply) -> compute(firing, apply);
            case Work.Aggregate(var reduce, boolean continues) -> {
                if (reduce.over() == Operator.Axis.ROWS) {
                    Folds.rows(
                            reduce.fold(), read(pass, first), write(pass, last), continues || continuesOwnSums(firing));
                } else {
                    Folds.cols(reduce.fold(), read(pass, first), write(pass, last), continues);
                }
            }
            case Work.Transpose _ -> Transposes.copy(read(pass, first), write(pass, last));
            case Work.Copy _ -> read(pass, first).copyTo(write(pass, last));
            case Work.Await _ -> {}
            case Work.Fetch(var part) -> host.readBatch(firing.iteration(), part, last.rect(), write(pass, last));
            case Work.Send send -> send(firing, send);
            case Work.Receive _ -> {
                pins.add(firing.message().block(), false);
                Wire.decode(firing.message().bytes(), write(pass, last));
                firing.message().block().release();
            }
            case Work.Import _ -> pass.adopt(last, firing.cell().tile(), pins);
            case Work.Export _ -> agenda.fill(firing.cell(), pass.held(first).share());
            case Work.Keep(var slot) ->
                agenda.offerTile(
                        firing.iteration(),
                        new Agenda.Kept(slot, first.rect(), pass.held(first).share()));
            case Work.ReportLoss _ ->
                agenda.setLoss(firing.iteration(), read(pass, first).get(0, 0));
        }
    }

    /** A sum over the batch goes on from where the previous rows left it. */
    private static boolean continuesOwnSums(Firing firing) {
        return !firing.operation().firstSlice()
                && !firing.operation().task().write().orElseThrow().sliced();
    }

    private void pack(Pass pass, Work.Pack pack, Access source, Access target) {
        Matrix matrix = read(pass, source);
        int rows = pack.transpose() ? matrix.cols() : matrix.rows();
        int cols = pack.transpose() ? matrix.rows() : matrix.cols();
        Pool.Block block =
                pool.allocate(pack.left() ? Products.leftBytes(rows, cols) : Products.rightBytes(rows, cols));
        Packed packed = pack.left()
                ? Products.packLeft(matrix, pack.transpose(), block.memory())
                : Products.packRight(matrix, pack.transpose(), block.memory());
        pass.setPacked(target, block, packed);
    }

    private void compute(Firing firing, Operator.Apply apply) {
        List<Access> accesses = firing.operation().accesses();
        Matrix[] inputs = new Matrix[accesses.size() - 1];
        for (int input = 0; input < inputs.length; input++) {
            inputs[input] = read(firing.pass(), accesses.get(input));
        }
        double[] parameters = new double[apply.parameters().size()];
        for (int parameter = 0; parameter < parameters.length; parameter++) {
            parameters[parameter] = apply.parameters().get(parameter).at(firing.iteration());
        }
        if (formulas.size() > FORMULAS_CACHED_MAX) {
            formulas.clear();
        }
        Rect rect = accesses.getLast().rect();
        formulas.computeIfAbsent(apply, _ -> Elementwise.compile(apply.formula()))
                .apply(
                        inputs,
                        parameters,
                        write(firing.pass(), accesses.getLast()),
                        rect.rows().from(),
                        rect.cols().from());
    }

    private void send(Firing firing, Work.Send send) {
        List<Access> accesses = firing.operation().accesses();
        Matrix values = read(firing.pass(), accesses.getFirst());
        Matrix gate = accesses.size() > 1 ? read(firing.pass(), accesses.get(1)) : null;
        Pool.Block block = pool.allocate(Wire.maxBytes(values.rows(), values.cols()));
        int length = Math.toIntExact(Wire.encode(values, gate, effort, block.memory()));
        block.trim(length);
        int row = firing.operation().rows().from();
        int checksum = Link.checksum(block.memory().asSlice(0, length));
        Message message = new Message(firing.frame(), send.transfer(), row, block, length, checksum);
        message.maySpill();
        links.send(message, Relay.turned(send.route(), send.transfer() + row / values.rows()));
    }
}
