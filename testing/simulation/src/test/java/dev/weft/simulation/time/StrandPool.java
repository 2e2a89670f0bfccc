package dev.weft.simulation.time;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A new simulated thread for each task. */
final class StrandPool extends AbstractExecutorService {
    private final Scheduler scheduler;
    private final Set<Strand> busy = new LinkedHashSet<>();
    private boolean shutDown;

    StrandPool(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void execute(Runnable task) {
        if (shutDown) {
            throw new RejectedExecutionException();
        }
        busy.add((Strand) scheduler.spawn(scheduler.life(), () -> {
            task.run();
            busy.remove(scheduler.running());
            if (busy.isEmpty()) {
                scheduler.signal(this);
            }
        }));
    }

    @Override
    public void shutdown() {
        shutDown = true;
    }

    @Override
    public List<Runnable> shutdownNow() {
        shutdown();
        busy.forEach(Strand::interrupt);
        return List.of();
    }

    @Override
    public boolean isShutdown() {
        return shutDown;
    }

    @Override
    public boolean isTerminated() {
        return shutDown && busy.isEmpty();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return Jdk.await(this, unit.toNanos(timeout), this::isTerminated);
    }
}
