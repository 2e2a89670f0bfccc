package dev.weft.faults.client;

import dev.weft.faults.record.Event.Shortcut;
import dev.weft.faults.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The clients' threads. One that dies of an exception is recorded as trouble. */
public final class Crew {
    public static final Duration THINKING = Duration.ofMillis(400);

    private final List<Gateway> gateways;
    private final Recorder recorder;
    private final Queue<Thread> unjoined = new ConcurrentLinkedQueue<>();
    private final ReadWriteLock definitions = new ReentrantReadWriteLock(true);
    private volatile boolean over;

    public Crew(List<Gateway> gateways, Recorder recorder) {
        this.gateways = gateways;
        this.recorder = recorder;
    }

    public List<Gateway> gateways() {
        return gateways;
    }

    public Gateway gateway(String name) {
        return gateways.stream()
                .filter(gateway -> gateway.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The gateway with a client's defaults. Each answer that needed no query is noted in the record. */
    public Gateway sharing(Gateway gateway) {
        return gateway.sharing(sql -> recorder.add(new Shortcut(recorder.now(), gateway.name(), sql)));
    }

    /** A client that changes gateway at every statement. */
    public Client client(String name) {
        return new Client(name, gateways, recorder);
    }

    public Client client(String name, Gateway gateway) {
        return new Client(name, List.of(gateway), recorder);
    }

    /** Takes the step again and again, with a pause after each, until {@link #dismiss}. */
    public void repeat(Duration pause, Runnable step) {
        once(() -> {
            while (!over) {
                step.run();
                LockSupport.parkNanos(pause.toNanos());
            }
        });
    }

    /** Does the work in the background. {@link #dismiss} waits for it. */
    public void once(Runnable work) {
        unjoined.add(spawn("client", work));
    }

    public Thread spawn(String name, Runnable work) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> recorder.trouble("A " + name + " stopped: " + failure))
                .start(work);
    }

    /**
     * Runs a step that creates or drops models or users, or counts on a row. The clients cannot cope with a catalog
     * that forgets those, so no recovery that loses changes may overlap it.
     */
    public void redefine(Runnable step) {
        definitions.readLock().lock();
        try {
            step.run();
        } finally {
            definitions.readLock().unlock();
        }
    }

    public void withoutRedefining(Runnable action) {
        definitions.writeLock().lock();
        try {
            action.run();
        } finally {
            definitions.writeLock().unlock();
        }
    }

    public void dismiss() {
        over = true;
        while (!unjoined.isEmpty()) {
            join(unjoined.remove());
        }
    }

    public static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted", e);
        }
    }
}
