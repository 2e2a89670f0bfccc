package dev.weft.sql.preempt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * A place where a thread stops if its query has ended, and pauses if it has had its share of the processors. Trino
 * interrupts the threads that plan and run a query when the query ends, but hardly any of its code looks.
 */
public final class Checkpoint {
    /** Looking at the stack costs as much as thousands of rounds of a loop. */
    private static final long LOOK_AGAIN_NANOS = MILLISECONDS.toNanos(10);

    /** One round in so many of the engine's loops is inspected. A turn's rounds are mostly a few instructions. */
    private static final int TURN_ROUNDS = 1 << 14;

    private static final int OTHER_ROUNDS = 1 << 10;

    /** And one in so many while the {@link HeapAlarm} is raised. When the heap is nearly full, each round may be its last. */
    private static final int ALARMED_ROUNDS = 1 << 4;

    private static final int PAGE_ROWS_MAX = 8192;

    /** Shorter arrays are inspected once for about so many of their elements, and the shortest never. */
    private static final int ELEMENTS_PER_LOOK = 1 << 17;

    private static final int NEGLIGIBLE_LENGTH = 64;

    /** Other queries may be waiting for a cache's entry, so its loader may finish. One that takes longer is of no use to them. */
    private static final long LOADING_NANOS_MAX = MILLISECONDS.toNanos(300);

    /** A full collection may come between two looks of one series. */
    private static final long SERIES_GAP_NANOS_MAX = MILLISECONDS.toNanos(5000);

    /** The first and the last of a series of looks that found a thread where it could not be stopped. */
    private record Unsafe(long firstNanos, long lastNanos) {}

    private static final ThreadLocal<Unsafe> UNSAFE = new ThreadLocal<>();

    private static volatile Inspector inspector = Optional::empty;

    /** Knows of reasons to stop a thread other than an interrupt. */
    public interface Inspector {
        /** Returns what the current thread should do at a safe place, which may be to throw. It is called often, and on any thread. */
        Optional<Runnable> inspect();
    }

    private Checkpoint() {}

    public static void install(Inspector installed) {
        inspector = installed;
        HeapAlarm.startWatching();
    }

    /** Stops or pauses the current thread if it should. This is for a caller that knows that doing so is safe. */
    public static void pass() {
        Thread thread = Thread.currentThread();
        if (thread.isInterrupted()) {
            throw Stops.remember(new CancellationException("The query has ended"));
        }
        if (!(thread instanceof TurnThread turn)) {
            inspector.inspect().ifPresent(Checkpoint::carryOut);
        } else if (turn.pause instanceof Runnable pause) {
            pause.run();
            inspector.inspect().ifPresent(Checkpoint::carryOut);
        }
    }

    private static void carryOut(Runnable duty) {
        try {
            duty.run();
        } catch (RuntimeException reason) {
            throw Stops.remember(reason);
        }
    }

    /**
     * Does as {@link #pass} does, but only where that is safe. {@link CheckpointAgent} puts these calls into code that
     * is also used for other ends.
     */
    public static void passIfSafe() {
        Thread thread = Thread.currentThread();
        HeapAlarm.Level level = HeapAlarm.level();
        boolean calm = level == HeapAlarm.Level.CALM;
        if (thread.isInterrupted()
                || level == HeapAlarm.Level.HIGH
                || (thread instanceof TurnThread turn
                        ? turn.pause != null || (++turn.rounds & (calm ? TURN_ROUNDS : ALARMED_ROUNDS) - 1) == 0
                        : (ThreadLocalRandom.current().nextInt() & (calm ? OTHER_ROUNDS : ALARMED_ROUNDS) - 1) == 0)) {
            passSlowly(thread);
        }
    }

    /**
     * Does as {@link #passIfSafe} does, and at once, before an array is made that is longer than a page has rows. A loop that copies
     * large values fills the heap in fewer rounds than lie between two inspections.
     */
    public static void beforeArrayOf(int length) {
        if (length > NEGLIGIBLE_LENGTH
                && (length > PAGE_ROWS_MAX || ThreadLocalRandom.current().nextInt(ELEMENTS_PER_LOOK) < length)) {
            passSlowly(Thread.currentThread());
        }
    }

    private static void passSlowly(Thread thread) {
        Unsafe unsafe = UNSAFE.get();
        if (unsafe != null && System.nanoTime() - unsafe.lastNanos() < LOOK_AGAIN_NANOS) {
            return;
        }
        HeapAlarm.lookIfCollected();
        BlindAllocation.noteLook();
        Optional<Runnable> duty = thread.isInterrupted() || thread instanceof TurnThread turn && turn.pause != null
                ? Optional.of(Checkpoint::pass)
                : inspector.inspect();
        if (duty.isEmpty()) {
            return;
        }
        List<StackFrame> stack = StackWalker.getInstance().walk(Stream::toList);
        long now = System.nanoTime();
        long since = unsafe != null && now - unsafe.lastNanos() < SERIES_GAP_NANOS_MAX ? unsafe.firstNanos() : now;
        if (isSafe(stack) && (now - since > LOADING_NANOS_MAX || stack.stream().noneMatch(Checkpoint::isOfCache))) {
            carryOut(duty.get());
        } else {
            UNSAFE.set(new Unsafe(since, now));
        }
    }

    /**
     * Whether the thread may be stopped here. It may if the engine is computing, rather than Weft's own code with a
     * library, and nobody else depends on the outcome.
     */
    private static boolean isSafe(List<StackFrame> stack) {
        return stack.stream().noneMatch(Checkpoint::mustFinish)
                && stack.stream()
                        .map(StackFrame::getClassName)
                        .dropWhile(name -> name.startsWith(Checkpoint.class.getPackageName()))
                        .filter(name -> PreemptibleCode.isOfEngine(name) || name.startsWith("dev.weft."))
                        .findFirst()
                        .filter(PreemptibleCode::isOfEngine)
                        .isPresent();
    }

    private static boolean isOfCache(StackFrame frame) {
        return frame.getClassName().startsWith("com.google.common.cache.");
    }

    /**
     * Whether a call must run to its end. A class whose initializer fails is lost for good, and what is being closed or destroyed has memory or files to give back, or accounts to settle.
     */
    private static boolean mustFinish(StackFrame frame) {
        String method = frame.getMethodName();
        return method.equals("<clinit>") || method.startsWith("close") || method.startsWith("destroy");
    }
}
