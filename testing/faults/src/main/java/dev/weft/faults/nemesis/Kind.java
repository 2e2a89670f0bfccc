package dev.weft.faults.nemesis;

import dev.weft.faults.record.Effect;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults that can be drawn: what each does, to whom, for how many seconds, and how often relative to the others. */
public enum Kind {
    KILL_WORKER(Harm.KILL, Victims.WORKER, 0, 3, 5),
    KILL_GATEWAY(Harm.KILL, Victims.FOLLOWER, 0, 3, 3),
    KILL_LEADER(Harm.KILL, Victims.LEADER, 0, 3, 5),
    KILL_ALL(Harm.KILL, Victims.ALL, 0, 1, 1),
    POWER_LOSS(Harm.POWER_LOSS, Victims.ANY, 0, 3, 4),
    POWER_LOSS_ALL(Harm.POWER_LOSS, Victims.ALL, 0, 1, 2),
    PAUSE(Harm.PAUSE, Victims.ANY, 1, 12, 8),
    PAUSE_LEADER(Harm.PAUSE, Victims.LEADER, 1, 12, 8),
    PAUSE_LONG(Harm.PAUSE, Victims.ANY, 65, 75, 1),
    SLOW_NODE(Harm.SLOW, Victims.ANY, 4, 10, 4),
    WIPED_DISK(Harm.WIPE, Victims.ANY, 0, 2, 4),
    OLD_DISK(Harm.OLD_DISK, Victims.ANY, 0, 2, 4),
    FLIPPED_FILES(Harm.FLIP_FILES, Victims.ANY, 2, 4, 4),
    FLIPPED_CATALOG(Harm.FLIP_CATALOG, Victims.FOLLOWER, 0, 1, 2),
    FULL_DISK(Harm.FILL, Victims.ANY, 4, 12, 4),
    FAILING_DISK(Harm.FAIL_DISK, Victims.ANY, 3, 10, 3),
    CUT_NODE(Harm.CUT, Victims.ANY, 2, 12, 6),
    CUT_LEADER(Harm.CUT, Victims.LEADER, 2, 12, 6),
    CUT_MINORITY(Harm.CUT, Victims.MINORITY, 4, 12, 4),
    CUT_GATEWAYS(Harm.CUT, Victims.GATEWAYS_IN_MINORITY, 14, 20, 3),
    SQUEEZE_GATEWAYS(Harm.SQUEEZE, Victims.GATEWAYS_IN_MINORITY, 22, 26, 2),
    ONE_WAY(Harm.CUT_ONE_WAY, Victims.ANY, 2, 12, 6),
    ONE_LINK(Harm.CUT_ONE_LINK, Victims.ANY, 4, 14, 5),
    FLAPPING(Harm.FLAP, Victims.ANY, 6, 14, 5),
    PACKET_LOSS(Harm.LOSE_PACKETS, Victims.ANY, 4, 10, 3),
    MISLAID_DISK(Harm.MISLAY_DISK, Victims.ANY, 10, 25, 3),
    DRAIN(Harm.DRAIN, Victims.WORKER, 0, 1, 4),
    RECOVER(Harm.RECOVER, Victims.MOST_GATEWAYS, 0, 2, 3),
    RECOVER_BEHIND(Harm.RECOVER_BEHIND, Victims.ALL_GATEWAYS_BUT_ONE, 2, 8, 3),
    POWER_LOSS_IN_TRANSFER(Harm.POWER_LOSS_IN_TRANSFER, Victims.GATEWAY, 0, 3, 2),
    OUTAGE_IN_TRANSFER(Harm.OUTAGE_IN_TRANSFER, Victims.GATEWAY, 0, 1, 1),
    CUT_GATEWAY_LONG(Harm.CUT, Victims.GATEWAY, 18, 26, 2),
    FULL_DISK_LEADER(Harm.FILL_UNTIL_COMMIT, Victims.LEADER, 15, 25, 3),
    FAILING_DISK_LEADER(Harm.FAIL_DISK, Victims.LEADER, 15, 25, 2),
    CUT_LEADER_AND_WORKER(Harm.CUT, Victims.LEADER_AND_WORKER, 40, 50, 1),
    OVERLOAD(Harm.OVERLOAD, Victims.ALL_GATEWAYS, 10, 20, 3),
    HOSTILE_CLIENTS(Harm.BESIEGE, Victims.GATEWAY, 8, 16, 4),
    FAILED_WRITES(Harm.FAIL_WRITES, Victims.GATEWAY, 1, 10, 2),
    FAILED_WRITES_ALL(Harm.FAIL_WRITES, Victims.ALL_GATEWAYS, 1, 10, 2),
    FAILED_SYNCS(Harm.FAIL_SYNCS, Victims.GATEWAY, 2, 10, 2),
    FAILED_SYNCS_ALL(Harm.FAIL_SYNCS, Victims.ALL_GATEWAYS, 2, 10, 2),
    SLOW_SYNCS(Harm.DELAY_SYNCS, Victims.GATEWAY, 10, 40, 2),
    SLOW_SYNCS_ALL(Harm.DELAY_SYNCS, Victims.ALL_GATEWAYS, 10, 40, 2),
    FULL_DISK_ELECTION(Harm.FILL_AND_ELECT, Victims.ALL_GATEWAYS, 10, 20, 2),
    RECOVER_LONG_BEHIND(Harm.RECOVER_BEHIND, Victims.ALL_GATEWAYS_BUT_ONE, 75, 90, 1),
    CLOCK_JUMP(Harm.SET_CLOCK, Victims.ANY, 8, 20, 8),
    SICK_READS(Harm.SLOW_READS, Victims.ANY, 20, 40, 2),
    SICK_SYNCS(Harm.SLOW_SYNCS, Victims.ANY, 20, 40, 2),
    SICK_PAUSES(Harm.STUTTER, Victims.ANY, 20, 40, 2),
    SICK_LINK(Harm.THROTTLE, Victims.ANY, 20, 40, 2),
    ANNOUNCED_RESTART(Harm.RESTART_ANNOUNCED, Victims.ANY, 0, 5, 4),
    WRONG_CLOCK_AT_START(Harm.START_WITH_WRONG_CLOCK, Victims.GATEWAY, 20, 30, 4),
    ANNOUNCED_GATEWAY(Harm.RESTART_BUSY, Victims.GATEWAY, 0, 5, 4),
    ANNOUNCED_RACK(Harm.RESTART_RACK, Victims.RACK, 0, 5, 4),
    KILL_WITNESSES(Harm.KILL_WITNESSES, Victims.HALF_OF_WITNESSES, 10, 20, 3);

    final Harm harm;
    final Victims victims;
    final int minSeconds;
    final int maxSeconds;
    final int weight;

    Kind(Harm harm, Victims victims, int minSeconds, int maxSeconds, int weight) {
        this.harm = harm;
        this.victims = victims;
        this.minSeconds = minSeconds;
        this.maxSeconds = maxSeconds;
        this.weight = weight;
    }

    /**
     * The faults that are drawn by default. Clock jumps are left out, because they put a library into every node that
     * slows it. So are the faults of syncs, which need strace, and those of sick and absent nodes, so that a seed keeps its draws.
     */
    public static List<Kind> usual() {
        return Stream.of(values())
                .takeWhile(kind -> kind != CLOCK_JUMP)
                .filter(kind -> kind.harm != Harm.FAIL_SYNCS && kind.harm != Harm.DELAY_SYNCS)
                .toList();
    }

    public boolean setsClocks() {
        return harm.effect == Effect.WRONG_TIME;
    }

    public boolean needsSandbox() {
        return harm.needsSandbox;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
