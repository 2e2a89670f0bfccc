package dev.weft.faults.nemesis;

import dev.weft.faults.record.Effect;

/** What a fault does. {@link Strike} carries it out. */
enum Harm {
    KILL(Effect.DOWN, false),
    POWER_LOSS(Effect.DOWN, true),
    /** A gateway loses power while an export and a backup through it are part-way. */
    POWER_LOSS_IN_TRANSFER(Effect.DOWN, true),
    /** The gateway loses power in the same way, but stays silent until the transfers have given up. */
    OUTAGE_IN_TRANSFER(Effect.DOWN, true),
    PAUSE(Effect.PAUSED, false),
    SLOW(Effect.DEGRADED, false),
    SET_CLOCK(Effect.WRONG_TIME, false),
    /** The node is restarted with a wrong clock, which is later set right while it runs. */
    START_WITH_WRONG_CLOCK(Effect.WRONG_TIME, false),
    WIPE(Effect.ERASED, false),
    OLD_DISK(Effect.ERASED, false),
    /** The node comes up on an empty disk, as if its own were not mounted, and later on its own again. */
    MISLAY_DISK(Effect.ERASED, false),
    FLIP_FILES(Effect.CORRUPTED, false),
    FLIP_CATALOG(Effect.ERASED, false),
    /** The node is drained, and then wiped. That must cost no copy, so it excuses nothing. */
    DRAIN(Effect.DEGRADED, false),
    /** One gateway is dead for good and others restart, so that they make a majority. {@code weft recover} must then lose nothing. */
    RECOVER(Effect.ERASED, false),
    /** All gateways but one lose the catalog, and {@code weft recover} goes on from that one, which is behind. */
    RECOVER_BEHIND(Effect.ERASED, false),
    FILL(Effect.DEGRADED, true),
    FAIL_DISK(Effect.CORRUPTED, true),
    /** The disk stays full until the rest of the cluster has committed a version. */
    FILL_UNTIL_COMMIT(Effect.DEGRADED, true),
    /** The leader is paused while the gateways' disks have no byte free, so that the others cannot save their terms. */
    FILL_AND_ELECT(Effect.DEGRADED, true),
    /** No write to any file succeeds, not even to the node's log, but the node is never restarted. */
    FAIL_WRITES(Effect.DEGRADED, false),
    FAIL_SYNCS(Effect.DEGRADED, false),
    DELAY_SYNCS(Effect.DEGRADED, false),
    /** The disk takes 100 ms more for each read. */
    SLOW_READS(Effect.DEGRADED, false),
    /** The disk takes 300 ms more for each sync. */
    SLOW_SYNCS(Effect.DEGRADED, false),
    /** The node stands still for 3 s of every 4, and so is never taken for down. */
    STUTTER(Effect.DEGRADED, false),
    THROTTLE(Effect.DEGRADED, true),
    /** The node is killed once the operator has announced that, and has been told that it can be stopped. */
    RESTART_ANNOUNCED(Effect.DOWN, false),
    /** The same, with a gateway that is running a long query. */
    RESTART_BUSY(Effect.DOWN, false),
    /** The same, with a whole rack. */
    RESTART_RACK(Effect.DOWN, false),
    KILL_WITNESSES(Effect.DOWN, false),
    /** Far more joins than can be served. */
    OVERLOAD(Effect.DEGRADED, false),
    /** Two of the attacks that have ended a gateway or locked users out, at once. */
    BESIEGE(Effect.DEGRADED, false),
    CUT(Effect.CUT_OFF, true),
    /**
     * A cut in steps. After a plain cut the minority nearly always lacks some block, and stalls whether it is fenced
     * or not. So it first commits a version with just one more node, and then has all that it needs to go on.
     */
    SQUEEZE(Effect.CUT_OFF, true),
    CUT_ONE_WAY(Effect.CUT_OFF, true),
    CUT_ONE_LINK(Effect.DEGRADED, true),
    FLAP(Effect.DEGRADED, true),
    LOSE_PACKETS(Effect.DEGRADED, true);

    final Effect effect;
    final boolean needsSandbox;

    Harm(Effect effect, boolean needsSandbox) {
        this.effect = effect;
        this.needsSandbox = needsSandbox;
    }

    /** No other fault may come meanwhile if the operator must know which gateways run, or if a commit is expected. */
    boolean comesAlone() {
        return switch (this) {
            case RECOVER,
                    RECOVER_BEHIND,
                    FILL_UNTIL_COMMIT,
                    RESTART_ANNOUNCED,
                    RESTART_BUSY,
                    RESTART_RACK,
                    KILL_WITNESSES -> true;
            default -> false;
        };
    }

    boolean comesFromClients() {
        return this == OVERLOAD || this == BESIEGE;
    }

    boolean isInNetwork() {
        return switch (this) {
            case CUT, SQUEEZE, CUT_ONE_WAY, CUT_ONE_LINK, FLAP, LOSE_PACKETS -> true;
            default -> false;
        };
    }
}
