package dev.weft.simulation.time;

/** A simulated thread. It is a {@link Thread} only so that the code under test can hold, start and interrupt it. */
final class Strand extends Thread {
    final Life life;
    private final Scheduler scheduler;
    private final Runnable body;
    Coroutine coroutine;
    long alarm = -1;
    boolean interrupted;

    /** How many locks it holds that the scheduler does not know, and so could not make another thread wait for. */
    int foreignLocks;

    Strand(Scheduler scheduler, Life life, Runnable body) {
        super(null, null, "strand", 0, false);
        this.scheduler = scheduler;
        this.life = life;
        this.body = body;
    }

    @Override
    public void start() {
        life.strandsByBody.put(body, this);
        coroutine = new Coroutine(() -> {
            body.run();
            life.strandsByBody.remove(body);
            coroutine = null;
            scheduler.signal(body);
        });
        scheduler.wake(this);
    }

    @Override
    public void interrupt() {
        interrupted = true;
        scheduler.wake(this);
    }

    @Override
    public boolean isInterrupted() {
        return interrupted;
    }

    void checkInterrupt() throws InterruptedException {
        if (interrupted) {
            interrupted = false;
            throw new InterruptedException();
        }
    }
}
