package dev.weft.executor.run;

import dev.weft.executor.Activity;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.RunProfile;
import dev.weft.executor.TraceEvent;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.flow.ReadyOperation;
import dev.weft.executor.flow.ReadyQueue;
import dev.weft.planner.task.Granularity;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Accounts for a run's time and bytes, and keeps a trace of its iterations' latest operations. */
final class RunMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** How many events the trace keeps. A node of the largest jobs has about 9,000 in an iteration. */
    private static final int TRACE_EVENTS_MAX = 30_000;

    private final long startNanos = System.nanoTime();
    private final long startMicros = System.currentTimeMillis() * 1000;
    private final long collectorMillisBefore = collectorMillis();
    private final long[] nanos = new long[Activity.values().length];
    private final Map<String, Long> bytesSentTo = new HashMap<>();
    private final List<Stopwatch> computing = new ArrayList<>();
    private final Deque<TraceEvent> trace = new ArrayDeque<>();
    private double flops;
    private double recomputedFlops;
    private long bytesReceived;
    private long iterations;
    private int shifts;
    private CriticalPath path = CriticalPath.startingAt(startNanos);

    /** Times the operations of one compute thread. */
    final class Stopwatch {
        private final int thread;
        private long changedAt = startNanos;
        private long processorAtStart;
        private boolean running;

        private Stopwatch(int thread) {
            this.thread = thread;
        }

        /** Reading a thread's processor time is a system call, so a brief operation is taken to have had the processor throughout. */
        void begin(ReadyOperation readyOperation) {
            processorAtStart = readyOperation.operation().brief() ? 0 : THREADS.getCurrentThreadCpuTime();
            synchronized (RunMeter.this) {
                long now = System.nanoTime();
                nanos[Activity.WAITING.ordinal()] += thread < 0 ? 0 : now - changedAt;
                changedAt = now;
                running = true;
                readyOperation.setPath(readyOperation.path().then(CriticalPath.Part.QUEUE, now));
            }
        }

        void end(ReadyOperation readyOperation) {
            boolean brief = readyOperation.operation().brief();
            long measured = brief ? 0 : THREADS.getCurrentThreadCpuTime() - processorAtStart;
            Activity activity = Activity.of(readyOperation.work());
            synchronized (RunMeter.this) {
                long elapsed = System.nanoTime() - changedAt;
                long processor = brief ? elapsed : measured;
                nanos[activity.ordinal()] += processor;
                nanos[Activity.DISPLACED.ordinal()] += thread < 0 ? 0 : elapsed - processor;
                flops += activity == Activity.PRODUCTS
                        ? readyOperation.operation().flops()
                        : 0;
                recomputedFlops += readyOperation.operation().task().origin().repeated()
                        ? readyOperation.operation().flops()
                        : 0;
                if (!ForwardShare.hasFrame(readyOperation.frame())) {
                    addToTrace(new TraceEvent(
                            thread,
                            activity,
                            readyOperation.iteration(),
                            readyOperation.operation().rows().from(),
                            readyOperation.operation().task().granularity() == Granularity.GROUP,
                            startMicros + (changedAt - startNanos) / 1000,
                            (int) (elapsed / 1000),
                            Optional.empty()));
                }
                changedAt += elapsed;
                readyOperation.setPath(readyOperation
                        .path()
                        .then(CriticalPath.Part.of(readyOperation.operation().task()), changedAt));
                running = false;
            }
        }
    }

    /** Charges all of a link thread's processor time to one activity. */
    final class Share {
        private final Activity activity;
        private final LongConsumer count;
        private long processor = THREADS.getCurrentThreadCpuTime();

        private Share(Activity activity, LongConsumer count) {
            this.count = count;
            this.activity = activity;
        }

        void add(long moved) {
            long now = THREADS.getCurrentThreadCpuTime();
            synchronized (RunMeter.this) {
                nanos[activity.ordinal()] += now - processor;
                count.accept(moved);
            }
            processor = now;
        }
    }

    synchronized Stopwatch stopwatch(ReadyQueue.Lane lane) {
        if (lane == ReadyQueue.Lane.FEED) {
            return new Stopwatch(TraceEvent.FEED);
        }
        computing.add(new Stopwatch(computing.size()));
        return computing.getLast();
    }

    Share sendingTo(String peer) {
        return new Share(Activity.SENDING, bytes -> bytesSentTo.merge(peer, bytes, Long::sum));
    }

    Share servingKeys() {
        return new Share(Activity.ELEMENTWISE, _ -> {});
    }

    Share receiving() {
        return new Share(Activity.RECEIVING, bytes -> bytesReceived += bytes);
    }

    /** Traces a message's departure or arrival, which has just ended. */
    synchronized void traceHop(Activity end, BlockMessage message, int peer, long begunNanos) {
        if (ForwardShare.hasFrame(message.frame())) {
            return;
        }
        addToTrace(new TraceEvent(
                TraceEvent.LINK,
                end,
                message.iteration(),
                message.row(),
                false,
                startMicros + (begunNanos - startNanos) / 1000,
                (int) ((System.nanoTime() - begunNanos) / 1000),
                Optional.of(new TraceEvent.Hop(peer, message.transfer(), message.length()))));
    }

    private void addToTrace(TraceEvent event) {
        if (trace.size() == TRACE_EVENTS_MAX) {
            trace.removeFirst();
        }
        trace.add(event);
    }

    synchronized void add(Activity activity, long spentNanos) {
        nanos[activity.ordinal()] += spentNanos;
    }

    synchronized void countIteration(long inputWaitNanos, CriticalPath ended, int shiftsSoFar) {
        path = ended;
        shifts = shiftsSoFar;
        nanos[Activity.WAITING_FOR_INPUT.ordinal()] = inputWaitNanos;
        iterations++;
    }

    synchronized RunProfile profile(int threads, long peakMemoryBytes, RunProfile.Spills spills) {
        long now = System.nanoTime();
        Map<Activity, Double> seconds = new EnumMap<>(Activity.class);
        for (Activity activity : Activity.values()) {
            seconds.put(activity, nanos[activity.ordinal()] / 1e9);
        }
        for (Stopwatch stopwatch : computing) {
            seconds.merge(Activity.WAITING, stopwatch.running ? 0 : (now - stopwatch.changedAt) / 1e9, Double::sum);
        }
        seconds.put(Activity.GARBAGE_COLLECTION, (collectorMillis() - collectorMillisBefore) / 1e3);
        return new RunProfile(
                (now - startNanos) / 1e9,
                threads,
                iterations,
                seconds,
                flops,
                Map.copyOf(bytesSentTo),
                bytesReceived,
                peakMemoryBytes,
                spills,
                recomputedFlops,
                path.seconds(),
                shifts);
    }

    synchronized List<TraceEvent> trace() {
        return List.copyOf(trace);
    }

    private static long collectorMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
