package dev.weft.training.job.control;

import dev.weft.cluster.base.BanList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/** The nodes that a job does without for a while, because an attempt failed through their fault. */
final class BannedNodes {
    /**
     * The bans, which are forgiven in time. Otherwise a switch that fails now and then would, by the end of a night,
     * bar all its nodes for twenty minutes.
     */
    private final BanList<String> bans = new BanList<>(Duration.ofSeconds(20), 2, 6, Duration.ofMinutes(30));

    /** For each node that has only one strike against it, the process that earned it. */
    private final Map<String, String> firstOffenders = new HashMap<>();

    private Set<NodeProcessId> troubled = Set.of();

    /** Sets the nodes that say that their disks cannot save a version. They are banned for as long as they say so. */
    void setTroubled(Set<NodeProcessId> troubled) {
        this.troubled = troubled;
    }

    void ban(NodeProcessId worker, long now) {
        if (bans.ban(worker.id(), now) == 1) {
            firstOffenders.put(worker.id(), worker.boot());
        } else {
            firstOffenders.remove(worker.id());
        }
    }

    /** Whether the job must do without this process. A new process is not held to account for the first death on its node. */
    boolean isBanned(NodeProcessId worker, long now) {
        return troubled.contains(worker)
                || (bans.isBanned(worker.id(), now)
                        && firstOffenders
                                .getOrDefault(worker.id(), worker.boot())
                                .equals(worker.boot()));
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
