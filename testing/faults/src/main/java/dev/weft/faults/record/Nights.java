package dev.weft.faults.record;

/** How the nightly models are defined and scheduled: the workload and the checker agree on it. */
public final class Nights {
    /** This is in the name of every nightly model, and of no other. */
    public static final String INFIX = "_nightly";

    public static final int VALIDATE_EVERY = 10;
    public static final int PATIENCE = 4;
    public static final int PERIOD_SECONDS = 3;

    /**
     * The length of a scheduled run. It is no multiple of {@link #VALIDATE_EVERY}, so that the count of checks must
     * pass between runs.
     */
    public static final int ITERATIONS = 27;

    private Nights() {}
}
