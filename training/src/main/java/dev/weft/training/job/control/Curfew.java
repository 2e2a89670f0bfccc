package dev.weft.training.job.control;

/**
 * Knows whether a job must end, because it was stopped or its interval is over, and for how long it may then still wait
 * for each kind of work. All times are in milliseconds.
 */
public final class Curfew {
    /** A job whose interval is shorter than its start may overrun by this much, so that it trains at all. */
    private static final long FIRST_ITERATION_MILLIS = 20_000;

    /** A user waits for a stop. Nobody waits for the end of an interval, and a night's result is worth more patience. */
    private record Patience(long nodesMillis, long scanningMillis, long failingMillis) {
        static final Patience STOPPED = new Patience(5_000, 15_000, 5_000);
        static final Patience TIME_IS_UP = new Patience(15_000, 600_000, 600_000);
    }

    private final long deadline;
    private boolean stopped;
    private DriverEvent.Watched work = new DriverEvent.Watched(false, false);
    private long watchedAt;
    private long scannedMillis;

    public Curfew(long deadline) {
        this.deadline = deadline;
    }

    public void stop() {
        stopped = true;
    }

    public boolean hasBegun(long now) {
        return stopped || now >= deadline;
    }

    boolean allowsFirstIteration(long now) {
        return !stopped && now - FIRST_ITERATION_MILLIS < deadline;
    }

    /** If the end of an interval cancelled them, every job as short would begin them anew, and none would train. */
    boolean waitsForOwedChecks() {
        return !stopped && !cutsJudgingShort();
    }

    /** For how long the nodes may make no progress, at the least, before their unsaved work is given up. */
    long patienceWithNodes() {
        return patience().nodesMillis;
    }

    public void watch(DriverEvent.Watched latest, long now) {
        if (work.scanning() && hasBegun(watchedAt)) {
            scannedMillis += now - watchedAt;
        }
        work = latest;
        watchedAt = now;
    }

    /** Notes that the work that was being watched has been cancelled, and so says nothing about what follows it. */
    public void forgetWork() {
        work = new DriverEvent.Watched(false, false);
    }

    /** Whether to give up the work on held-out rows. Scoring that gets on is always waited for, since its rows are few. */
    public boolean cutsJudgingShort() {
        return (work.stalled() && (stopped || work.scanning()))
                || (work.scanning() && scannedMillis > patience().scanningMillis);
    }

    /** For how long the judging of the result may keep failing. */
    public long patienceWithFailures() {
        return patience().failingMillis;
    }

    private Patience patience() {
        return stopped ? Patience.STOPPED : Patience.TIME_IS_UP;
    }
}
