package dev.weft.sql.preempt;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;

/**
 * Is raised while the heap may be about to fill. A query can fill it in a fraction of a second, but looking at the heap in each round of
 * each loop would cost too much. So it is looked at once after each collection, and while the alarm is raised, the {@link HotLoops} have their
 * checkpoints, and all checkpoints look often.
 */
public final class HeapAlarm {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /**
     * A collection that leaves this much raises the alarm. The serial collector may let another 27% fill before the next one, and the
     * guard of the heap must act at 88%.
     */
    private static final long RAISED_BYTES = HEAP_BYTES * 60 / 100;

    /** So does one that leaves this much, and {@link #GROWTH_BYTES} more than the one before it. */
    private static final long RISING_BYTES = HEAP_BYTES * 35 / 100;

    private static final long GROWTH_BYTES = HEAP_BYTES / 8;

    /** What a collection leaves beyond this is not just old garbage. */
    private static final long HIGH_BYTES = HEAP_BYTES * 73 / 100;

    private static final long HIGH_NANOS = SECONDS.toNanos(1);
    private static final long RISING_NANOS = SECONDS.toNanos(30);

    /** A collection can move the canary among the old objects, where the next ones would miss it. So it is renewed this often. */
    private static final long RENEWAL_MILLIS = 1000;

    private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

    /** Each collection clears this. */
    private static volatile Reference<Object> canary = new WeakReference<>(new Object(), COLLECTED);

    private static volatile Level level = Level.CALM;
    private static long bytesLeftBefore;
    private static long collectedNanos;

    /** How urgent it is. An alarm fades unless collections follow, as they soon do while anything fills the heap. */
    enum Level {
        CALM,
        RISING,
        HIGH
    }

    private HeapAlarm() {}

    /** Whether the alarm is raised, also by a collection that the watcher has not yet woken up to. It costs a few loads. */
    public static boolean isRaised() {
        if (canary.refersTo(null)) {
            look();
        }
        return level != Level.CALM;
    }

    /** While all is calm this is one load, and leaves it to the watcher to notice a collection. */
    static Level level() {
        return level != Level.CALM && isRaised() ? level : Level.CALM;
    }

    static void startWatching() {
        Thread.ofPlatform().daemon().name("heap-alarm").start(() -> {
            try {
                while (true) {
                    COLLECTED.remove(RENEWAL_MILLIS);
                    look();
                    if (level != Level.CALM) {
                        HotLoops.switchOn("The heap is filling up");
                    }
                }
            } catch (InterruptedException _) {
                // Nothing interrupts it.
            }
        });
    }

    private static synchronized void look() {
        // The next is made first, so that no collection falls between the two.
        Reference<Object> next = new WeakReference<>(new Object(), COLLECTED);
        if (canary.refersTo(null)) {
            long used =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
            boolean rising = used > RAISED_BYTES || used > RISING_BYTES && used - bytesLeftBefore > GROWTH_BYTES;
            level = used > HIGH_BYTES ? Level.HIGH : rising ? Level.RISING : Level.CALM;
            bytesLeftBefore = used;
            collectedNanos = System.nanoTime();
        } else if (System.nanoTime() - collectedNanos > RISING_NANOS) {
            level = Level.CALM;
        } else if (level == Level.HIGH && System.nanoTime() - collectedNanos > HIGH_NANOS) {
            level = Level.RISING;
        }
        canary = next;
    }
}
