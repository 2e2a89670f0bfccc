package dev.weft.faults.workload;

import dev.weft.faults.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The clients' threads. One that dies of an exception is recorded as trouble. */
final class Crew {
    static final Duration THINKING = Duration.ofMillis(400);

    private final List<Gateway> gateways;
    private final Recorder recorder;
    private final List<Thread> repeating = new CopyOnWriteArrayList<>();
    private final ReadWriteLock definitions = new ReentrantReadWriteLock(true);
    private volatile boolean over;

    Crew(List<Gateway> gateways, Recorder recorder) {
        this.gateways = gateways;
        this.recorder = recorder;
    }

    List<Gateway> gateways() {
        return gateways;
    }

    /** A client that changes gateway at every statement. */
    Client client(String name) {
        return new Client(name, gateways, recorder);
    }

    Client client(String name, Gateway gateway) {
        return new Client(name, List.of(gateway), recorder);
    }

    /** Takes the step again and again, with a pause after each, until {@link #dismiss}. */
    void repeat(Duration pause, Runnable step) {
        repeating.add(spawn("client", () -> {
            while (!over) {
                step.run();
                LockSupport.parkNanos(pause.toNanos());
            }
        }));
    }

    Thread spawn(String name, Runnable work) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> recorder.trouble("A " + name + " stopped: " + failure))
                .start(work);
    }

    /** For steps that create or drop models. The clients cannot cope with a catalog that forgets those. */
    void redefine(Runnable step) {
        definitions.readLock().lock();
        try {
            step.run();
        } finally {
            definitions.readLock().unlock();
        }
    }

    void withoutRedefining(Runnable action) {
        definitions.writeLock().lock();
        try {
            action.run();
        } finally {
            definitions.writeLock().unlock();
        }
    }

    void dismiss() throws InterruptedException {
        over = true;
        for (Thread thread : repeating) {
            thread.join();
        }
    }
}
