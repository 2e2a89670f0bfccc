package dev.weft.training.job.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * The nodes that a job does without for a while. Heartbeats do not find them all: two workers that cannot reach each
 * other both look well from a gateway.
 */
final class BannedNodes {
    private static final long FIRST_BAN_MILLIS = 20_000;
    private static final int DOUBLINGS_MAX = 6;

    /** Otherwise a switch that fails now and then would, by the end of a night, bar all its nodes for twenty minutes. */
    private static final long FORGIVEN_AFTER_MILLIS = 1_800_000;

    private record Ban(String boot, int strikes, long until) {}

    private final Map<String, Ban> bans = new HashMap<>();

    /** Each ban of a node is twice as long as its last, so that a lasting fault costs a shrinking share of the time. */
    void ban(NodeProcessId worker, long now) {
        Ban last = bans.get(worker.id());
        int strikes = last == null || now - last.until() > FORGIVEN_AFTER_MILLIS ? 0 : last.strikes();
        long length = FIRST_BAN_MILLIS << Math.min(strikes, DOUBLINGS_MAX);
        bans.put(worker.id(), new Ban(worker.boot(), strikes + 1, now + length));
    }

    /** A new process is not held to account for the first death on its node. */
    boolean isBanned(NodeProcessId worker, long now) {
        Ban ban = bans.get(worker.id());
        return ban != null
                && now < ban.until()
                && (ban.strikes() > 1 || ban.boot().equals(worker.boot()));
    }

    /**
     * Finds the cause of an avalanche of failures. A node that fails drops its links, so its peers blame it in turn, and
     * the blame is followed to its end: a node that blames nobody, as the dead do, or a circle around a broken link.
     *
     * @param blames who blames whom, in the order of arrival
     */
    static Set<String> culprits(SequencedMap<String, String> blames) {
        Set<String> culprits = new TreeSet<>();
        for (String accuser : blames.keySet()) {
            List<String> trail = new ArrayList<>();
            String node = accuser;
            while (blames.containsKey(node) && !trail.contains(node)) {
                trail.add(node);
                node = blames.get(node);
            }
            if (trail.contains(node)) {
                List<String> circle = trail.subList(trail.indexOf(node), trail.size());
                String firstToFail = blames.keySet().stream()
                        .filter(circle::contains)
                        .findFirst()
                        .orElseThrow();
                node = blames.get(firstToFail);
            }
            culprits.add(node);
        }
        return culprits;
    }
}
