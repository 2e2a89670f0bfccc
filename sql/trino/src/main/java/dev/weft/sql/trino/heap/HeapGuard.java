package dev.weft.sql.trino.heap;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Suppliers;
import com.google.inject.Inject;
import com.google.inject.Injector;
import com.google.inject.Provider;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.preempt.Stops;
import io.airlift.log.Logger;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import io.trino.memory.LocalMemoryManager;
import io.trino.memory.MemoryPool;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.memory.MemoryPoolInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The last line of defence: when the heap is nearly full of live objects, stops the hungriest query.
 *
 * <p>One expression can fill a heap in a fraction of a second, so a watching thread would be too late. The queries'
 * own threads {@link #check} instead, and none of them goes on until there is room again.
 */
public final class HeapGuard {
    private static final Logger LOG = Logger.get(HeapGuard.class);

    /** Stopping a query that holds less than this would not help. */
    private static final long NEGLIGIBLE_BYTES = Heap.BYTES / 50;

    /** While other queries hold less than this together, they are not why one of the system's own lacks memory. */
    private static final long CROWDING_BYTES = Heap.BYTES / 10;

    /**
     * A hungry planning is stopped long before the heap is crowded. It keeps its work in the JDK's lists, and one of those takes half as
     * much again in one step, with no checkpoint before it.
     */
    private static final int PLANNING_CROWDED_PERCENT = 70;

    private static final long PLANNING_LIVE_BYTES_MAX = Heap.BYTES * 62 / 100;

    private static final long LETTING_GO_NANOS_MAX = SECONDS.toNanos(5);
    private static final long CLEARING_SECONDS_MAX = 2;
    private static final long RECHECK_MILLIS = 20;

    /** The JVM throws the same error for want of threads or of memory off the heap, which is no query's fault. It does so in these classes. */
    private static final Set<String> OFF_THE_HEAP =
            Set.of(Thread.class.getName(), "java.nio.Bits", "jdk.internal.misc.Unsafe");

    private record Suspect(QueryId query, List<SplitAllocation> splits, long bytes) {
        boolean ofClient() {
            return splits.getFirst().ofClient();
        }
    }

    private final Set<SplitAllocation> splits = ConcurrentHashMap.newKeySet();
    private final Provider<SqlTaskManager> tasks;
    private final MemoryPool pool;
    private final Supplier<EngineCaches> caches;
    private final ToLongFunction<HeapGuard> objectBytes;
    private volatile Runnable letGo = () -> {};
    private volatile Consumer<TrinoException> failPlanning = _ -> {};
    private long lastStopNanos;

    @Inject
    HeapGuard(Provider<SqlTaskManager> tasks, LocalMemoryManager memory, Injector trino) {
        this(tasks, memory, trino, HeapGuard::measureObjects);
    }

    HeapGuard(
            Provider<SqlTaskManager> tasks,
            LocalMemoryManager memory,
            Injector trino,
            ToLongFunction<HeapGuard> objectBytes) {
        this.caches = Suppliers.memoize(() -> new EngineCaches(trino));
        this.tasks = tasks;
        this.pool = memory.getMemoryPool();
        this.objectBytes = objectBytes;
    }

    /** Names something more to do before any query is stopped, which frees memory that is only kept for convenience. */
    public void beforeStopping(Runnable action) {
        letGo = action;
    }

    /** Names what fails the query or the task that the current thread plans, if it plans one. */
    public void failPlanningBy(Consumer<TrinoException> action) {
        failPlanning = action;
    }

    public SplitAllocation watch(TaskId task, boolean ofClient) {
        SplitAllocation split = new SplitAllocation(this, task, ofClient);
        splits.add(split);
        return split;
    }

    public void forget(SplitAllocation split) {
        split.whenIdle(() -> splits.remove(split));
    }

    public <T> T turn(SplitAllocation split, Supplier<T> work) {
        check(Optional.of(split));
        Stops.forget();
        T outcome = split.during(work);
        Stops.repeat();
        return outcome;
    }

    /** Fails all that clients' queries do on this node. It is for a heap that stays full although no thread comes to a check. */
    public void stopClients() {
        TrinoException reason = crowdedOut();
        List<SplitAllocation> ofClients =
                splits.stream().filter(SplitAllocation::ofClient).toList();
        ofClients.forEach(split -> split.stop(reason));
        failTasks(ofClients, reason);
        clearCaches();
    }

    /** Returns when there is room, or throws if it is the caller's query that must go. */
    public void check() {
        check(SplitAllocation.CURRENT.isBound() ? Optional.of(SplitAllocation.CURRENT.get()) : Optional.empty());
    }

    /** Makes one large allocation for a task, or throws if that is the task which must go. */
    public static <T> T ifThereIsRoom(Supplier<T> allocation) {
        if (!SplitAllocation.isInTurn()) {
            // A task that is being closed still sends what it has, though nobody may be left to read it.
            if (Heap.isFull()) {
                throw crowdedOut();
            }
            return allocation.get();
        }
        SplitAllocation.CURRENT.get().guard().check();
        return allocation.get();
    }

    /** Turns a split's want of heap into the error for its query. The original stays with it, as a suppressed one. */
    public static Throwable explained(Throwable failure) {
        if (!SplitAllocation.isInTurn() || !isWantOfHeap(failure)) {
            return failure;
        }
        TrinoException refusal = SplitAllocation.CURRENT.get().guard().refusal();
        refusal.addSuppressed(failure);
        return refusal;
    }

    static boolean isWantOfHeap(Throwable failure) {
        StackTraceElement[] stack = failure.getStackTrace();
        return failure instanceof OutOfMemoryError
                && (stack.length == 0 || !OFF_THE_HEAP.contains(stack[0].getClassName()));
    }

    /**
     * Does as {@link #check} does, for a thread that plans a query or a task, and has allocated so much for it. No account holds that memory, and
     * most of it is usually garbage, so it is blamed only if the running queries have counted too little to explain the heap.
     */
    public void checkPlanning(long allocatedBytes) {
        try {
            if (isSuspectPlanning(allocatedBytes)
                    && liveBytesWithoutCaches()
                            > Math.min(
                                    Heap.liveBytesMax(),
                                    PLANNING_LIVE_BYTES_MAX
                                            + pool.getReservedBytes()
                                            + pool.getReservedRevocableBytes())) {
                throw tooLarge();
            }
            check();
        } catch (TrinoException e) {
            throw fatal(e);
        }
    }

    /** Whether a planning that has allocated so much should {@link #checkPlanning check}. Asking is cheap. */
    public boolean isPlanningDue(long allocatedBytes) {
        return Heap.isCrowded() || isSuspectPlanning(allocatedBytes);
    }

    private boolean isSuspectPlanning(long allocatedBytes) {
        if (allocatedBytes <= Heap.BYTES / 3) {
            return false;
        }
        long counted = pool.getReservedBytes() + pool.getReservedRevocableBytes();
        return pool.getReservedBytes() < Heap.BYTES / 4
                && (Heap.isCrowded() || Heap.isFullerThan(PLANNING_CROWDED_PERCENT, counted));
    }

    /**
     * Makes a refusal final, and returns what to throw. The planner takes a constant's failure for a reason to evaluate it
     * again at each pass, so its query is failed from outside too.
     */
    RuntimeException fatal(TrinoException reason) {
        if (SplitAllocation.isInTurn()) {
            return Stops.remember(reason);
        }
        failPlanning.accept(reason);
        return Stops.remember(new RuntimeException(reason.getMessage(), reason));
    }

    /** @param caller is empty while a statement is being planned, or its pages fetched */
    private void check(Optional<SplitAllocation> caller) {
        caller.ifPresent(SplitAllocation::throwIfStopped);
        while (Heap.isCrowded()) {
            makeRoom().ifPresent(stop -> failTasks(stop.suspect().splits(), stop.reason()));
            caller.ifPresent(SplitAllocation::throwIfStopped);
        }
    }

    private record Stop(Suspect suspect, TrinoException reason) {}

    private synchronized Optional<Stop> makeRoom() {
        if (!Heap.isCrowded()) {
            return Optional.empty();
        }
        if (splits.stream().anyMatch(SplitAllocation::isStopped)
                && System.nanoTime() - lastStopNanos < LETTING_GO_NANOS_MAX) {
            pause();
            return Optional.empty();
        }
        long live = liveBytesWithoutCaches();
        if (live <= Heap.liveBytesMax()) {
            return Optional.empty();
        }
        Suspect hungriest = hungriest().orElseThrow(HeapGuard::crowdedOut);
        LOG.warn(
                "%s of the heap are in use, and queries have counted %s. Stopping query %s, which has up to %s",
                succinctBytes(live),
                succinctBytes(pool.getReservedBytes() + pool.getReservedRevocableBytes()),
                hungriest.query(),
                succinctBytes(hungriest.bytes()));
        TrinoException reason = hungriest.bytes() > Heap.BYTES / (hungriest.ofClient() ? 2 : 4)
                ? blame(hungriest.splits().getFirst())
                : crowdedOut();
        hungriest.splits().forEach(split -> split.stop(reason));
        lastStopNanos = System.nanoTime();
        return Optional.of(new Stop(hungriest, reason));
    }

    /** Empties the caches if the heap is full of something that the running queries have not counted. */
    private long liveBytesWithoutCaches() {
        long live = Heap.liveBytes();
        long uncounted = live - pool.getReservedBytes() - pool.getReservedRevocableBytes();
        if (uncounted <= Heap.BYTES / 2) {
            return live;
        }
        clearCaches();
        return Heap.liveBytes();
    }

    /** What the live objects themselves take, however badly they lie in the heap. */
    private long measureObjects() {
        liveBytesWithoutCaches();
        return Heap.usedBytes();
    }

    /** Another thread does it, since one that holds a cache's lock may be waiting for this guard. */
    private void clearCaches() {
        CompletableFuture.runAsync(
                        () -> {
                            letGo.run();
                            caches.get().clear();
                        },
                        Thread::startVirtualThread)
                .completeOnTimeout(null, CLEARING_SECONDS_MAX, SECONDS)
                .join();
    }

    /** Finds the query that holds the most memory. The system's own queries, which feed training, are chosen last. */
    private Optional<Suspect> hungriest() {
        Map<QueryId, Long> counted = countedBytes();
        return splits.stream()
                .filter(split -> !split.isStopped())
                .collect(groupingBy(split -> split.task().queryId()))
                .entrySet()
                .stream()
                .map(query -> new Suspect(
                        query.getKey(),
                        query.getValue(),
                        counted.getOrDefault(query.getKey(), 0L)
                                + query.getValue().stream()
                                        .mapToLong(SplitAllocation::bytes)
                                        .sum()))
                .filter(suspect -> suspect.bytes() > NEGLIGIBLE_BYTES)
                .max(Comparator.comparing(Suspect::ofClient).thenComparingLong(Suspect::bytes));
    }

    private Map<QueryId, Long> countedBytes() {
        MemoryPoolInfo info = pool.getInfo();
        return Stream.of(info.getTaskMemoryReservations(), info.getTaskMemoryRevocableReservations())
                .flatMap(holdings -> holdings.entrySet().stream())
                .collect(toMap(holding -> TaskId.valueOf(holding.getKey()).queryId(), Map.Entry::getValue, Long::sum));
    }

    /** The most that some queries hold here, those that have been stopped included. */
    private long bytesOf(Predicate<QueryId> queries) {
        long counted = countedBytes().entrySet().stream()
                .filter(holding -> queries.test(holding.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return counted
                + splits.stream()
                        .filter(split -> queries.test(split.task().queryId()))
                        .mapToLong(SplitAllocation::bytes)
                        .sum();
    }

    /** Whether other queries hold much here, or half of the heap is held by what is no query, such as a statement's planning. */
    private boolean isCrowdedOut(QueryId query) {
        return bytesOf(other -> !other.equals(query)) >= CROWDING_BYTES
                || objectBytes.applyAsLong(this) - bytesOf(query::equals) > Heap.BYTES / 2;
    }

    /** Fails the stopped query's tasks directly, since splits that are blocked would never come to a check. */
    private void failTasks(List<SplitAllocation> stopped, TrinoException reason) {
        stopped.stream()
                .map(SplitAllocation::task)
                .distinct()
                .forEach(task -> tasks.get().failTask(task, reason));
    }

    private void pause() {
        try {
            wait(RECHECK_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The query ended while it waited for memory");
        }
    }

    /** The error for the caller's query, which has asked for more memory than is free. */
    TrinoException refusal() {
        return SplitAllocation.CURRENT.isBound() ? blame(SplitAllocation.CURRENT.get()) : tooLarge();
    }

    /**
     * What a query has allocated includes its garbage, and what is free depends on the others. So while other clients'
     * queries run here, it is restarted once, and only called too large if the same happens again.
     *
     * <p>The system's own queries are never restarted, and a job repeats one that was crowded out for ever. So there it
     * matters what the others hold, not that they run: the {@code TRAIN} that waits for the job is one of them.
     */
    private TrinoException blame(SplitAllocation culprit) {
        TaskId task = culprit.task();
        if (!culprit.ofClient()) {
            return isCrowdedOut(task.queryId()) ? crowdedOut() : tooLarge();
        }
        boolean alone = splits.stream()
                .noneMatch(split -> split.ofClient() && !split.task().queryId().equals(task.queryId()));
        return alone || task.attemptId() > 0 ? tooLarge() : crowdedOut();
    }

    private static TrinoException tooLarge() {
        return new TrinoException(
                EXCEEDED_LOCAL_MEMORY_LIMIT,
                "The statement exceeds the memory limit of a node, whose heap is " + succinctBytes(Heap.BYTES));
    }

    /**
     * The error for a query that was stopped to make room for others. Trino restarts a query that fails with this code.
     */
    public static TrinoException crowdedOut() {
        return new TrinoException(
                CLUSTER_OUT_OF_MEMORY,
                "A node reached its memory limit; nothing was changed, and the statement can be retried");
    }
}
