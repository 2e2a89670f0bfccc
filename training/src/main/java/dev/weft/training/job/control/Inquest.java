package dev.weft.training.job.control;

import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the cause of an avalanche of failures. A node that fails drops its links, so its peers blame it in turn. The blame is
 * followed to its end: a node that blames nobody, as the dead do, or a circle around a broken link.
 */
final class Inquest {
    private static final long GATHERING_MILLIS = 300;

    /** How long to wait for a suspect to speak, or to be found dead. Among hundreds of reports some are late. */
    private static final long HEARING_MILLIS_MAX = 1_500;

    /** Who blames whom, in the order of arrival. */
    private final SequencedMap<String, String> blames = new LinkedHashMap<>();

    private final Set<String> witnesses = new HashSet<>();
    private final Set<String> excused = new HashSet<>();
    private Optional<NodeFailure> cause = Optional.empty();
    private long openedAt;

    void open(NodeFailure failure, long now) {
        if (cause.isEmpty()) {
            openedAt = now;
        }
        // Broken links follow from every other kind of failure, and their reports may well arrive first.
        if (cause.isEmpty() || (cause.get().kind() == Kind.CLUSTER && failure.kind() != Kind.CLUSTER)) {
            cause = Optional.of(failure);
        }
    }

    void hear(String witness, NodeFailure failure, long now) {
        witnesses.add(witness);
        if (failure.kind() != Kind.CLUSTER || failure.blamed().isEmpty()) {
            excuse(witness);
        }
        failure.blamed().ifPresent(blamed -> blames.putIfAbsent(witness, blamed));
        open(failure, now);
    }

    /** Notes that a node fails for a reason that may well lie in this job, and that says nothing of its health. */
    void excuse(String node) {
        excused.add(node);
    }

    boolean isExcused(String node) {
        return excused.contains(node);
    }

    Optional<NodeFailure> cause() {
        return cause;
    }

    /**
     * The nodes that caused the failure, once that can be told.
     *
     * @param down the attempt's nodes that the judge takes for down. Their absence explains every broken link
     */
    Optional<Set<String>> culprits(Set<String> down, long now) {
        if (cause.isEmpty()) {
            return Optional.empty();
        }
        if (!down.isEmpty()) {
            Set<String> culprits = new TreeSet<>(down);
            culprits.addAll(blames.keySet().stream()
                    .filter(node -> node.equals(blames.get(node)))
                    .toList());
            return Optional.of(culprits);
        }
        if (now - openedAt < GATHERING_MILLIS
                || (now - openedAt < HEARING_MILLIS_MAX && !witnesses.containsAll(blames.values()))) {
            return Optional.empty();
        }
        return Optional.of(
                new TreeSet<>(blames.keySet().stream().map(this::endOfBlame).toList()));
    }

    private String endOfBlame(String accuser) {
        Set<String> trail = new LinkedHashSet<>();
        String node = accuser;
        while (trail.add(node)) {
            node = blames.getOrDefault(node, node);
        }
        String last = node;
        List<String> circle =
                trail.stream().dropWhile(each -> !each.equals(last)).toList();
        return blames.entrySet().stream()
                .filter(blame -> circle.contains(blame.getKey()))
                .map(blame -> blame.getValue())
                .findFirst()
                .orElse(last);
    }
}
