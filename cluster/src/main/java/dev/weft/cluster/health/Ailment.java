package dev.weft.cluster.health;

import static dev.weft.cluster.health.Duty.LEADING;
import static dev.weft.cluster.health.Duty.NEW_FILES;
import static dev.weft.cluster.health.Duty.QUERIES;
import static dev.weft.cluster.health.Duty.TRAINING;

import com.google.common.collect.ImmutableSet;
import dev.weft.cluster.health.Verdict.Standing;

/** A reason to keep work off a node, and which work. The gravest comes first. */
public enum Ailment {
    AWAY(Standing.AWAY, "it was announced to be away", Duty.values()),
    DOWN(Standing.DOWN, "it does not answer", Duty.values()),
    DISK_FAILING(Standing.SICK, "its disk fails or does not answer", Duty.values()),
    DISK_FULL(Standing.SICK, "its disk is full", NEW_FILES, QUERIES, TRAINING, LEADING),
    NO_LEADER(Standing.SICK, "the catalog's leader does not reach it", LEADING),
    /** It still takes small files, the catalog's log among them. */
    DISK_NEARLY_FULL(Standing.SICK, "its disk is nearly full", NEW_FILES, QUERIES),
    /** A new leader costs every job an attempt, and a client must not be able to cause that with stuck queries. */
    QUERIES_STUCK(Standing.SICK, "all its threads for queries are stuck", QUERIES),
    PAUSES(Standing.SICK, "it keeps falling silent", Duty.values()),
    SLOW_LINK(Standing.SICK, "its link is slow", Duty.values()),
    SLOW_READS(Standing.SICK, "its disk reads slowly", Duty.values()),
    SLOW_SYNCS(Standing.SICK, "its disk syncs slowly", NEW_FILES, QUERIES, TRAINING, LEADING),
    FAILED_A_JOB(Standing.SICK, "a job failed through it", TRAINING),
    STARTING(Standing.STARTING, "it is still starting", QUERIES, TRAINING);

    private final Standing standing;
    private final String description;
    private final ImmutableSet<Duty> spoiled;

    Ailment(Standing standing, String description, Duty... spoiled) {
        this.standing = standing;
        this.description = description;
        this.spoiled = ImmutableSet.copyOf(spoiled);
    }

    public String description() {
        return description;
    }

    Standing standing() {
        return standing;
    }

    boolean spoils(Duty duty) {
        return spoiled.contains(duty);
    }
}
