package dev.weft.trainer.exec.flow;

import dev.weft.algebra.Slot;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import dev.weft.trainer.exec.flow.Dataflow.Operation;
import dev.weft.trainer.exec.memory.Held;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Decides what a node does next. There is no barrier between iterations or frames: a firing runs as soon as its inputs
 * are there, so early layers start the next iteration while late ones finish this one.
 */
public final class Agenda {
    /** How far a node may run ahead of its own oldest unfinished iteration, which bounds its memory. */
    private static final int ITERATIONS_AHEAD = 1;

    public record Kept(Slot slot, Rect rect, Held held) {}

    /** @param tiles null unless the version was asked for */
    public record Finished(long iteration, OptionalDouble loss, List<Kept> tiles) {}

    /** Reading the batch can block, so it has a lane and a thread of its own. */
    public enum Lane {
        COMPUTE,
        FEED
    }

    private static final class Iteration {
        final List<Kept> tiles = new ArrayList<>();
        OptionalDouble loss = OptionalDouble.empty();
        int firings;
    }

    private record Queue(PriorityQueue<Firing> firings, Condition changed) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Queue computing = new Queue(new PriorityQueue<>(), lock.newCondition());
    private final Queue feeding = new Queue(new PriorityQueue<>(), lock.newCondition());
    private final Condition progressed = lock.newCondition();
    private final Slots slots = new Slots();
    private final Intake intake = new Intake();
    private final Map<Long, Pass> passes = new HashMap<>();
    private final Map<Long, List<Message>> earlyMessages = new HashMap<>();
    private final Map<Long, Iteration> iterations = new HashMap<>();
    private final TreeSet<Long> wanted = new TreeSet<>();
    private final TreeSet<Long> beingSaved = new TreeSet<>();
    private final int spareVersions;
    private final Consumer<Finished> listener;
    private long oldest;
    private long plannedBefore;
    private long allowed = -1;

    /**
     * @param spareVersions how many versions that training has left behind may still be held for saving
     * @param listener is called with the lock held
     */
    public Agenda(long firstIteration, int spareVersions, Consumer<Finished> listener) {
        this.oldest = firstIteration;
        this.plannedBefore = firstIteration;
        this.spareVersions = spareVersions;
        this.listener = listener;
    }

    public void allow(long upTo, Collection<Long> versionsToKeep) {
        locked(() -> {
            versionsToKeep.stream().filter(version -> version >= oldest).forEach(wanted::add);
            allowed = Math.max(allowed, upTo);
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

    public Slots.Cell promise(Slot slot, Rect rect) {
        lock.lock();
        try {
            return slots.promise(slot, rect);
        } finally {
            lock.unlock();
        }
    }

    public void fill(Slots.Cell cell, Held tile) {
        locked(() -> cell.fill(tile).forEach(this::satisfy));
    }

    public void begin(Pass pass) {
        locked(() -> {
            List<Firing> firings = pass.flow.operations().stream()
                    .map(operation -> new Firing(pass, operation))
                    .toList();
            connectSlots(pass, firings);
            for (Firing firing : firings) {
                iteration(firing.iteration()).firings++;
                if (pass.waits[firing.operation().index()] == 0) {
                    offer(firing);
                }
            }
            passes.put(pass.number, pass);
            earlyMessages.getOrDefault(pass.number, List.of()).forEach(message -> deliver(pass, message));
            earlyMessages.remove(pass.number);
            plannedBefore = pass.firstIteration + pass.flow.frame().completes();
            advance();
        });
    }

    public void deliver(Message message) {
        locked(() -> {
            Pass pass = passes.get(message.frame());
            if (pass == null) {
                earlyMessages
                        .computeIfAbsent(message.frame(), _ -> new ArrayList<>())
                        .add(message);
            } else {
                deliver(pass, message);
            }
        });
    }

    public Firing take(Lane lane) throws InterruptedException {
        Queue queue = lane == Lane.FEED ? feeding : computing;
        lock.lockInterruptibly();
        try {
            while (true) {
                long now = System.nanoTime();
                long untilDue = lane == Lane.FEED ? Long.MAX_VALUE : intake.release(now, this::enqueue);
                if (!queue.firings().isEmpty() && mayRun(queue.firings().peek().iteration())) {
                    intake.started(queue.firings().peek(), now);
                    return queue.firings().remove();
                }
                queue.changed().awaitNanos(untilDue);
            }
        } finally {
            lock.unlock();
        }
    }

    public void done(Firing firing) {
        firing.pass().release(firing.operation());
        locked(() -> {
            if (firing.work() instanceof Work.Import) {
                firing.cell().unclaim();
            }
            for (Operation follower : firing.operation().followers()) {
                satisfy(new Firing(firing.pass(), follower));
            }
            for (Operation admitted : firing.pass().window.finish(firing.operation())) {
                offer(new Firing(firing.pass(), admitted));
            }
            if (--iteration(firing.iteration()).firings == 0) {
                advance();
            }
        });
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

    public void setLoss(long iteration, double loss) {
        locked(() -> iteration(iteration).loss = OptionalDouble.of(loss));
    }

    public void saved(long version) {
        locked(() -> {
            beingSaved.remove(version);
            advance();
        });
    }

    /** Imports see the slots as the earlier frames leave them, so they are connected before this frame's exports. */
    private void connectSlots(Pass pass, List<Firing> firings) {
        for (Firing firing : firings) {
            if (firing.work() instanceof Work.Import(Slot slot)) {
                int index = firing.operation().index();
                pass.cells[index] =
                        slots.get(slot, firing.operation().accesses().getFirst().rect());
                pass.waits[index] += pass.cells[index].claim(firing) ? 1 : 0;
            }
        }
        pass.flow.frame().drops().forEach(slots::drop);
        pass.flow.frame().exports().keySet().forEach(slots::drop);
        for (Firing firing : firings) {
            if (firing.work() instanceof Work.Export(Slot slot)) {
                pass.cells[firing.operation().index()] = slots.promise(
                        slot, firing.operation().accesses().getFirst().rect());
            }
        }
    }

    private void deliver(Pass pass, Message message) {
        Operation receiver = pass.flow.receiver(message.transfer(), message.row());
        if (pass.messages[receiver.index()] != null) {
            throw new IllegalStateException("A second message for " + receiver);
        }
        pass.messages[receiver.index()] = message;
        satisfy(new Firing(pass, receiver));
    }

    private void satisfy(Firing firing) {
        if (--firing.pass().waits[firing.operation().index()] == 0) {
            offer(firing);
        }
    }

    private void offer(Firing firing) {
        if (firing.pass().window.holds(firing.operation())) {
            return;
        }
        if (intake.holds(firing)) {
            computing.changed().signal();
        } else {
            enqueue(firing);
        }
    }

    private void enqueue(Firing firing) {
        Queue queue = firing.work() instanceof Work.Fetch ? feeding : computing;
        queue.firings().add(firing);
        queue.changed().signal();
    }

    private boolean mayRun(long iteration) {
        return iteration <= allowed
                && iteration <= oldest + ITERATIONS_AHEAD
                && (beingSaved.isEmpty() || beingSaved.headSet(iteration - 1).size() <= spareVersions);
    }

    private void advance() {
        while (oldest < plannedBefore && oldest <= allowed && iteration(oldest).firings == 0) {
            Iteration finished = iterations.remove(oldest);
            boolean kept = wanted.remove(oldest);
            if (kept) {
                beingSaved.add(oldest);
            }
            listener.accept(new Finished(oldest, finished.loss, kept ? finished.tiles : null));
            intake.finished(oldest++, System.nanoTime());
        }
        passes.values().removeIf(pass -> pass.firstIteration + pass.flow.frame().completes() < oldest);
        computing.changed().signalAll();
        feeding.changed().signalAll();
        progressed.signalAll();
    }

    private Iteration iteration(long number) {
        return iterations.computeIfAbsent(number, _ -> new Iteration());
    }

    private void locked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
