package dev.weft.executor.run;

import dev.weft.executor.ForwardSpec;
import dev.weft.language.Interpreter;
import dev.weft.language.KeyedState;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.planner.layout.Layout;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.fold.Fingerprint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** The part of a {@link Rehearsal} that predicts rows beside the training, on the nodes and in the interpreter. */
final class ForwardRehearsal implements ForwardSpec.Callbacks {
    final long expected;
    volatile Runnable beforeReading = () -> {};
    private final Program program;
    private final long version;
    private final int rows;
    private final Map<Slot, Matrix> state;
    private final Matrix features;
    private final Interpreter interpreter;
    private final AtomicLong found = new AtomicLong();

    ForwardRehearsal(Program program, long version, Map<Slot, Matrix> state, KeyedState keyed, int rows) {
        this.program = program;
        this.version = version;
        this.rows = rows;
        this.state = state;
        Step step = program.scoring(version, rows).orElseThrow();
        features = step.operators().stream().anyMatch(Operator.Batch.class::isInstance)
                ? Rehearsal.batch(step, -1, Operator.BatchPart.FEATURES)
                : null;
        interpreter = new Interpreter(
                state::get, _ -> features, keyed, input -> KeyedRehearsal.keys(-1, input, Span.of(rows)));
        expected = Fingerprint.of(interpreter.run(step, version + 1).result().orElseThrow(), 0, 0, 0);
    }

    /** Returns the fingerprint of all predictions, or throws what went wrong on some node. */
    long predict(List<Run> runs, Layout layout, int number) {
        found.set(0);
        var order = new ForwardSpec(number, () -> program, version, layout, rows);
        List<CompletableFuture<Optional<RuntimeException>>> shares = runs.stream()
                .limit(layout.nodeCount())
                .map(run -> CompletableFuture.supplyAsync(() -> shareOf(run, order), Thread::startVirtualThread))
                .toList();
        CompletableFuture.allOf(shares.toArray(CompletableFuture[]::new)).join();
        shares.forEach(share -> share.join().ifPresent(failure -> {
            throw failure;
        }));
        return found.get();
    }

    private Optional<RuntimeException> shareOf(Run run, ForwardSpec order) {
        try {
            return run.predict(order, this);
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    @Override
    public void readState(Slot slot, Rect rect, Matrix into) {
        state.get(slot).window(rect).copyTo(into);
    }

    @Override
    public void readFeatures(Rect rect, Matrix into) {
        beforeReading.run();
        features.window(rect).copyTo(into);
    }

    @Override
    public synchronized void lookUp(Operator.Lookup lookup, Span some, Matrix into) {
        var ofAll = new Operator.Lookup(
                new Shape(rows, into.cols(), true), lookup.input(), lookup.slot(), lookup.keysPerExample());
        interpreter
                .evaluate(ofAll, version + 1, _ -> null)
                .window(new Rect(some, Span.of(into.cols())))
                .copyTo(into);
    }

    @Override
    public void predicted(Span some, Matrix values) {
        found.addAndGet(Fingerprint.of(values, 0, some.from(), 0));
    }
}
