package dev.weft.executor.flow;

import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.Dataflow.Operation;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.Slot;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Decides what a node does next. There is no barrier between iterations or frames: an operation runs as soon as its
 * inputs are there, so early layers start the next iteration while late ones finish this one.
 *
 * <p>Only one thread at a time runs {@linkplain Operation#brief brief} operations. A small network has little else, and
 * threads that shared those would spend more time on waking and locking than on arithmetic.
 */
public final class ReadyQueue {
    /** How far a node may run ahead of its own oldest unfinished iteration, which bounds its memory. */
    public static final int ITERATIONS_AHEAD = 1;

    public record Kept(Slot slot, Rect rect, PooledMatrix held) {}

    /**
     * An iteration of which this node has done its part.
     *
     * @param tiles null unless the version was asked for
     */
    public record Finished(long iteration, OptionalDouble loss, List<Kept> tiles, CriticalPath path) {}

    /** Reading the batch can block, so it has a lane and a thread of its own. */
    public enum Lane {
        COMPUTE,
        FEED
    }

    private static final class Iteration {
        final List<Kept> tiles = new ArrayList<>();
        /** Operations that were ready before the iteration might run. In a queue they would hide those that may. */
        final List<ReadyOperation> early = new ArrayList<>();

        OptionalDouble loss = OptionalDouble.empty();
        final long number;

        /** How many reads of the batch are ready or running. */
        int fetches;

        int operations;

        Iteration(long number) {
            this.number = number;
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final PriorityQueue<ReadyOperation> brief = new PriorityQueue<>();
    private final PriorityQueue<ReadyOperation> lengthy = new PriorityQueue<>();
    private final PriorityQueue<ReadyOperation> feeding = new PriorityQueue<>();
    private final Condition computable = lock.newCondition();
    private final Condition feedable = lock.newCondition();
    private final Condition progressed = lock.newCondition();
    private final SlotTiles slotTiles = new SlotTiles();
    private final InputPacer inputPacer = new InputPacer();
    private final Map<Long, FrameExecution> passes = new HashMap<>();
    private final Map<Long, List<BlockMessage>> earlyMessages = new HashMap<>();
    private final Map<Long, Iteration> iterations = new HashMap<>();
    private final TreeSet<Long> wanted = new TreeSet<>();
    private final TreeSet<Long> beingSaved = new TreeSet<>();
    private final int spareVersions;
    private final Consumer<Finished> listener;
    private long oldest;
    private long plannedBefore;
    private long allowed = -1;
    private boolean briefIsRunning;
    private int idleThreads;
    private boolean hasHadInput;
    private final ThreadTime inputWait = new ThreadTime();

    /** What led up to the event that is being handled, or to the last one. It passes to the operations that this makes ready. */
    private CriticalPath cause = CriticalPath.startingAt(System.nanoTime());
    /** The iteration that was last looked up, which is nearly always the next to be. */
    private Iteration latest;

    /**
     * @param spareVersions how many versions that training has left behind may still be held for saving
     * @param listener is called with the lock held
     */
    public ReadyQueue(long firstIteration, int spareVersions, Consumer<Finished> listener) {
        this.oldest = firstIteration;
        this.plannedBefore = firstIteration;
        this.spareVersions = spareVersions;
        this.listener = listener;
    }

    public void allow(long upTo, Collection<Long> versionsToKeep) {
        locked(() -> {
            versionsToKeep.stream().filter(version -> version >= oldest).forEach(wanted::add);
            allowed = Math.max(allowed, upTo);
            waited();
            advance();
        });
    }

    /** Blocks until a frame that begins with this iteration is needed soon and, if asked, also allowed. */
    public void awaitNeed(long iteration, boolean onceAllowed) throws InterruptedException {
        lock.lock();
        try {
            while (iteration > oldest + ITERATIONS_AHEAD + 1 || (onceAllowed && iteration > allowed)) {
                progressed.await();
            }
        } finally {
            lock.unlock();
        }
    }

    public SlotTiles.Cell promise(Slot slot, Rect rect) {
        lock.lock();
        try {
            return slotTiles.promise(slot, rect);
        } finally {
            lock.unlock();
        }
    }

    public void fill(SlotTiles.Cell cell, PooledMatrix tile) {
        locked(() -> {
            waited();
            cell.fill(tile).forEach(this::satisfy);
        });
    }

    /** Fills the cell of an export. */
    public void fill(ReadyOperation export, PooledMatrix tile) {
        locked(() -> {
            cause = export.path().then(CriticalPath.Part.QUEUE, System.nanoTime());
            export.cell().fill(tile).forEach(this::satisfy);
        });
    }

    public void begin(FrameExecution frameExecution) {
        locked(() -> {
            List<ReadyOperation> operations = frameExecution.flow.operations().stream()
                    .map(operation -> new ReadyOperation(frameExecution, operation))
                    .toList();
            waited();
            if (frameExecution.aside == null) {
                connectSlots(frameExecution, operations);
                operations.forEach(readyOperation -> iteration(readyOperation.iteration()).operations++);
                plannedBefore = frameExecution.firstIteration
                        + frameExecution.flow.frame().completes();
            } else {
                frameExecution.aside.operations = operations.size();
            }
            for (ReadyOperation readyOperation : operations) {
                if (frameExecution.waits[readyOperation.operation().index()] == 0) {
                    offer(readyOperation);
                }
            }
            passes.put(frameExecution.number, frameExecution);
            earlyMessages
                    .getOrDefault(frameExecution.number, List.of())
                    .forEach(message -> deliver(frameExecution, message));
            earlyMessages.remove(frameExecution.number);
            advance();
        });
    }

    public Aside openAside() {
        lock.lock();
        try {
            return new Aside(oldest + Aside.ITERATIONS_YIELDED, lock.newCondition());
        } finally {
            lock.unlock();
        }
    }

    /** Blocks until there is an operation for the thread of an aside, or this node's part of its frame is done. */
    public Optional<ReadyOperation> nextAside(FrameExecution frameExecution) throws InterruptedException {
        Aside aside = Objects.requireNonNull(frameExecution.aside);
        lock.lockInterruptibly();
        try {
            while (aside.ownWork.isEmpty() && aside.operations > 0) {
                aside.changed.await();
            }
            if (aside.operations == 0) {
                passes.remove(frameExecution.number);
            }
            return Optional.ofNullable(aside.ownWork.poll());
        } finally {
            lock.unlock();
        }
    }

    public void deliver(BlockMessage message) {
        locked(() -> {
            FrameExecution frameExecution = passes.get(message.frame());
            if (frameExecution == null) {
                earlyMessages
                        .computeIfAbsent(message.frame(), _ -> new ArrayList<>())
                        .add(message);
            } else {
                cause = message.path();
                deliver(frameExecution, message);
            }
        });
    }

    /**
     * Blocks until there is an operation for this thread. It takes the most urgent one before any other thread is woken,
     * since that is usually the follower of the last, whose result is still in this core's cache.
     *
     * @param finished the operation that the thread has just run, or null
     */
    public ReadyOperation next(Lane lane, ReadyOperation finished) throws InterruptedException {
        if (finished != null) {
            finished.pass().release(finished.operation());
        }
        lock.lockInterruptibly();
        try {
            if (finished != null) {
                briefIsRunning &= !finished.operation().brief();
                finish(finished, finished.path());
            }
            return lane == Lane.FEED ? takeFeeding() : takeComputing();
        } finally {
            wakeThreads();
            lock.unlock();
        }
    }

    /** Ends an operation whose thread has already gone on to another. */
    public void done(ReadyOperation readyOperation) {
        readyOperation.pass().release(readyOperation.operation());
        locked(() -> finish(readyOperation, readyOperation.path().then(CriticalPath.Part.HELD, System.nanoTime())));
    }

    /** Takes a lane's most urgent operation if one may run now, for a caller that runs all operations by itself. */
    Optional<ReadyOperation> poll(Lane lane) {
        lock.lock();
        try {
            PriorityQueue<ReadyOperation> queue = lane == Lane.FEED ? feeding : mostUrgentQueue();
            return queue != null && !queue.isEmpty() ? Optional.of(queue.remove()) : Optional.empty();
        } finally {
            lock.unlock();
        }
    }

    private ReadyOperation takeFeeding() throws InterruptedException {
        while (feeding.isEmpty()) {
            wakeThreads();
            feedable.await();
        }
        return feeding.remove();
    }

    private ReadyOperation takeComputing() throws InterruptedException {
        while (true) {
            long untilDue = inputPacer.release(this::enqueue);
            PriorityQueue<ReadyOperation> queue = mostUrgentQueue();
            if (queue != null) {
                briefIsRunning |= queue == brief;
                inputPacer.started(queue.peek());
                return queue.remove();
            }
            wakeThreads();
            idleThreads++;
            measureInputWait();
            computable.awaitNanos(untilDue);
            idleThreads--;
            measureInputWait();
        }
    }

    /** The queue from which a compute thread should take its next operation, or null if it has nothing to do. */
    private PriorityQueue<ReadyOperation> mostUrgentQueue() {
        if (briefIsRunning || brief.isEmpty()) {
            return lengthy.isEmpty() ? null : lengthy;
        }
        return !lengthy.isEmpty() && lengthy.peek().compareTo(brief.peek()) < 0 ? lengthy : brief;
    }

    /** Wakes one thread of each lane that has work. That thread wakes the next, if it leaves any. */
    private void wakeThreads() {
        if (mostUrgentQueue() != null) {
            computable.signal();
        }
        if (!feeding.isEmpty()) {
            feedable.signal();
        }
    }

    private void finish(ReadyOperation readyOperation, CriticalPath path) {
        cause = path;
        Aside aside = readyOperation.pass().aside;
        if (aside == null && readyOperation.work() instanceof Work.Import) {
            readyOperation.cell().unclaim();
        } else if (aside == null && readyOperation.work() instanceof Work.Fetch) {
            iteration(readyOperation.iteration()).fetches--;
            hasHadInput = true;
            measureInputWait();
        }
        for (Operation follower : readyOperation.operation().followers()) {
            satisfy(new ReadyOperation(readyOperation.pass(), follower));
        }
        for (Operation admitted : readyOperation.pass().window.finish(readyOperation.operation())) {
            offer(new ReadyOperation(readyOperation.pass(), admitted));
        }
        if (aside == null && --iteration(readyOperation.iteration()).operations == 0) {
            advance();
        } else if (aside != null && --aside.operations == 0) {
            aside.changed.signal();
        }
    }

    /** How long compute threads have waited for a batch or for leave to read it, in all. */
    public long inputWaitNanos() {
        return inputWait.nanos();
    }

    private void measureInputWait() {
        Iteration first = iterations.get(oldest);
        boolean starved = hasHadInput && (oldest > allowed || first != null && first.fetches > 0);
        inputWait.setThreads(starved ? idleThreads : 0);
    }

    /** Holds on to a tile if its version was asked for. */
    public void offerTile(long version, Kept tile) {
        locked(() -> {
            if (wanted.contains(version)) {
                iteration(version).tiles.add(tile);
            } else {
                tile.held().release();
            }
        });
    }

    /** Sets an iteration's loss, unless it is NaN already. */
    public void setLoss(long iteration, double loss) {
        locked(() -> {
            if (!Double.isNaN(iteration(iteration).loss.orElse(0))) {
                iteration(iteration).loss = OptionalDouble.of(loss);
            }
        });
    }

    public void saved(long version) {
        locked(() -> {
            beingSaved.remove(version);
            waited();
            advance();
        });
    }

    /**
     * Connects a frame's imports and exports to their tiles. Imports see the slots as the earlier frames leave them, so
     * they are connected before this frame's exports.
     */
    private void connectSlots(FrameExecution frameExecution, List<ReadyOperation> operations) {
        for (ReadyOperation readyOperation : operations) {
            if (readyOperation.work() instanceof Work.Import(Slot slot)) {
                int index = readyOperation.operation().index();
                frameExecution.cells[index] = slotTiles.get(
                        slot, readyOperation.operation().accesses().getFirst().rect());
                frameExecution.waits[index] += frameExecution.cells[index].claim(readyOperation) ? 1 : 0;
            }
        }
        frameExecution.flow.frame().drops().forEach(slotTiles::drop);
        frameExecution.flow.frame().exports().keySet().forEach(slotTiles::drop);
        for (ReadyOperation readyOperation : operations) {
            if (readyOperation.work() instanceof Work.Export(Slot slot)) {
                frameExecution.cells[readyOperation.operation().index()] = slotTiles.promise(
                        slot, readyOperation.operation().accesses().getFirst().rect());
            }
        }
    }

    private void deliver(FrameExecution frameExecution, BlockMessage message) {
        Operation receiver = frameExecution.flow.receiver(message.transfer(), message.row());
        if (frameExecution.messages[receiver.index()] != null) {
            throw new IllegalStateException("A second message for " + receiver);
        }
        frameExecution.messages[receiver.index()] = message;
        satisfy(new ReadyOperation(frameExecution, receiver));
    }

    private void satisfy(ReadyOperation readyOperation) {
        if (--readyOperation.pass().waits[readyOperation.operation().index()] == 0) {
            offer(readyOperation);
        }
    }

    /** Notes an event from outside the dataflow. Whatever that makes ready has been held back since the last one. */
    private void waited() {
        cause = cause.then(CriticalPath.Part.HELD, System.nanoTime());
    }

    private void offer(ReadyOperation readyOperation) {
        readyOperation.setPath(cause);
        if (readyOperation.pass().window.holds(readyOperation.operation())) {
            return;
        }
        if (inputPacer.holds(readyOperation)) {
            // Wake a thread, so that it goes back to sleep only until this operation is due.
            computable.signal();
        } else {
            enqueue(readyOperation);
        }
    }

    private void enqueue(ReadyOperation readyOperation) {
        Work work = readyOperation.work();
        Aside aside = readyOperation.pass().aside;
        if (aside != null && Aside.isOwn(work)) {
            aside.ownWork.add(readyOperation);
            aside.changed.signal();
        } else if (aside == null && !mayRun(readyOperation.iteration())) {
            iteration(readyOperation.iteration()).early.add(readyOperation);
        } else if (work instanceof Work.Fetch || work instanceof Work.RequestVectors) {
            feeding.add(readyOperation);
            iteration(readyOperation.iteration()).fetches += work instanceof Work.Fetch ? 1 : 0;
        } else {
            (readyOperation.operation().brief() ? brief : lengthy).add(readyOperation);
        }
    }

    private boolean mayRun(long iteration) {
        return iteration <= allowed
                && iteration <= oldest + ITERATIONS_AHEAD
                && (beingSaved.isEmpty() || beingSaved.headSet(iteration - 1).size() <= spareVersions);
    }

    private void advance() {
        while (oldest < plannedBefore && oldest <= allowed && iteration(oldest).operations == 0) {
            Iteration finished = iterations.remove(oldest);
            latest = null;
            boolean kept = wanted.remove(oldest);
            if (kept) {
                beingSaved.add(oldest);
            }
            listener.accept(new Finished(oldest, finished.loss, kept ? finished.tiles : null, cause));
            inputPacer.finished(oldest++, System.nanoTime());
        }
        for (long number = oldest; mayRun(number); number++) {
            List<ReadyOperation> early = iteration(number).early;
            early.forEach(readyOperation -> readyOperation.setPath(cause));
            early.forEach(this::enqueue);
            early.clear();
        }
        passes.values()
                .removeIf(frameExecution -> frameExecution.aside == null
                        && frameExecution.firstIteration
                                        + frameExecution.flow.frame().completes()
                                < oldest);
        measureInputWait();
        progressed.signalAll();
    }

    private Iteration iteration(long number) {
        if (latest == null || latest.number != number) {
            latest = iterations.computeIfAbsent(number, Iteration::new);
        }
        return latest;
    }

    private void locked(Runnable action) {
        lock.lock();
        try {
            action.run();
            wakeThreads();
        } finally {
            lock.unlock();
        }
    }
}
