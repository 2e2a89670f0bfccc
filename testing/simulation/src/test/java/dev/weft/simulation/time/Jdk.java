package dev.weft.simulation.time;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/** Stand-ins for the JDK's threads, waits, clocks and chance. See {@link Rewriter} for how calls find them. */
public final class Jdk {
    private static final Instant BEGINNING = Instant.parse("2030-01-01T00:00:00Z");

    private Jdk() {}

    public static long nanoTime() {
        return scheduler().now() + scheduler().life().monotonicOffsetNanos;
    }

    public static Instant now() {
        return BEGINNING.plusNanos(scheduler().now()).plus(scheduler().life().wallClockError);
    }

    public static UUID randomUUID() {
        return new UUID(scheduler().random.nextLong(), scheduler().random.nextLong());
    }

    public static long nextLong(ThreadLocalRandom unused, long bound) {
        return scheduler().random.nextLong(bound);
    }

    public static Thread currentThread() {
        return scheduler().running();
    }

    public static Thread startVirtualThread(Runnable body) {
        return scheduler().spawn(scheduler().life(), body);
    }

    public static Thread start(Thread.Builder.OfVirtual unused, Runnable body) {
        return startVirtualThread(body);
    }

    public static Thread start(Thread.Builder.OfPlatform unused, Runnable body) {
        return startVirtualThread(body);
    }

    public static Thread unstarted(Thread.Builder unused, Runnable body) {
        return new Strand(scheduler(), scheduler().life(), body);
    }

    public static Thread unstarted(Thread.Builder.OfPlatform builder, Runnable body) {
        return unstarted((Thread.Builder) builder, body);
    }

    public static ExecutorService newCachedThreadPool(ThreadFactory unused) {
        return new StrandPool(scheduler());
    }

    public static ExecutorService newVirtualThreadPerTaskExecutor() {
        return new StrandPool(scheduler());
    }

    public static void sleep(Duration duration) throws InterruptedException {
        await(new Object(), duration.toNanos(), () -> false);
    }

    public static void sleep(long millis) throws InterruptedException {
        sleep(Duration.ofMillis(millis));
    }

    public static void parkNanos(long nanos) {
        scheduler().pass(nanos);
    }

    public static void wait(Object monitor) throws InterruptedException {
        Monitors.await(monitor, Scheduler.FOREVER);
    }

    public static void timedWait(TimeUnit unit, Object monitor, long timeout) throws InterruptedException {
        Monitors.await(monitor, unit.toNanos(timeout));
    }

    public static void notifyAll(Object monitor) {
        scheduler().signal(monitor);
    }

    public static void lock(Lock lock) {
        scheduler().running().foreignLocks++;
        lock.lock();
    }

    public static void lockInterruptibly(Lock lock) {
        lock(lock);
    }

    public static void unlock(Lock lock) {
        lock.unlock();
        scheduler().running().foreignLocks--;
    }

    public static void acquire(Semaphore semaphore) throws InterruptedException {
        await(semaphore, Scheduler.FOREVER, semaphore::tryAcquire);
    }

    public static boolean tryAcquire(Semaphore semaphore, long timeout, TimeUnit unit) throws InterruptedException {
        return await(semaphore, unit.toNanos(timeout), semaphore::tryAcquire);
    }

    public static void release(Semaphore semaphore) {
        semaphore.release();
        scheduler().signal(semaphore);
    }

    public static <T> boolean add(BlockingQueue<T> queue, T element) {
        scheduler().signal(queue);
        return queue.add(element);
    }

    public static <T> T poll(BlockingQueue<T> queue, long timeout, TimeUnit unit) throws InterruptedException {
        await(queue, unit.toNanos(timeout), () -> !queue.isEmpty());
        return queue.poll();
    }

    public static <T> Future<T> poll(CompletionService<T> calls, long timeout, TimeUnit unit)
            throws InterruptedException {
        long end = scheduler().now() + unit.toNanos(timeout);
        Future<T> done = calls.poll();
        for (long gapMillis = 1; done == null && scheduler().now() < end; gapMillis *= 2) {
            sleep(gapMillis);
            done = calls.poll();
        }
        return done;
    }

    /** For a call that is known to be done. */
    public static <T> T get(Future<T> call) throws InterruptedException, ExecutionException {
        if (!call.isDone()) {
            Rewriter.refuse("Waiting in Future.get");
        }
        return call.get();
    }

    public static <T> T join(CompletableFuture<T> future) {
        future.whenComplete((_, _) -> scheduler().signal(future));
        while (!future.isDone()) {
            scheduler().awaitSignal(future, Scheduler.FOREVER);
        }
        return future.join();
    }

    /** For a task that is a thread's whole body. */
    public static <T> T get(FutureTask<T> task, long timeout, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (!await(task, unit.toNanos(timeout), task::isDone)) {
            throw new TimeoutException();
        }
        return task.get();
    }

    public static boolean cancel(FutureTask<?> task, boolean interrupt) {
        if (interrupt) {
            Optional.ofNullable(scheduler().life().strandsByBody.get(task)).ifPresent(Strand::interrupt);
        }
        return task.cancel(false);
    }

    static boolean await(Object key, long nanos, BooleanSupplier condition) throws InterruptedException {
        boolean met = scheduler().await(key, nanos, condition);
        scheduler().running().checkInterrupt();
        return met;
    }

    private static Scheduler scheduler() {
        return Scheduler.current();
    }
}
