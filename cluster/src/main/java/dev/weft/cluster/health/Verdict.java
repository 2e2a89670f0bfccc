package dev.weft.cluster.health;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What the {@link Judge} holds of one node. It is a hint for placing work, and no promise may rest on it: whoever cannot
 * do without a node uses it, whatever the verdict.
 *
 * @param findings each ailment with its particulars, which may be empty
 */
public record Verdict(Map<Ailment, String> findings) {
    public static final Verdict WELL = new Verdict(Map.of());

    /** A verdict in one word. */
    public enum Standing {
        WELL,
        STARTING,
        SICK,
        /** An operator has announced an absence. The node may still be running. */
        AWAY,
        DOWN
    }

    public Verdict {
        findings = Maps.immutableEnumMap(findings);
    }

    public static Verdict of(Collection<Ailment> ailments) {
        return new Verdict(Maps.toMap(ailments, _ -> ""));
    }

    public Verdict with(Ailment ailment) {
        Map<Ailment, String> more = new HashMap<>(findings);
        more.putIfAbsent(ailment, "");
        return new Verdict(more);
    }

    public Verdict without(Ailment ailment) {
        return has(ailment) ? new Verdict(Maps.filterKeys(findings, other -> other != ailment)) : this;
    }

    public Standing standing() {
        return findings.keySet().stream().findFirst().map(Ailment::standing).orElse(Standing.WELL);
    }

    public boolean has(Ailment ailment) {
        return findings.containsKey(ailment);
    }

    public boolean isFitFor(Duty duty) {
        return findings.isEmpty() || findings.keySet().stream().noneMatch(ailment -> ailment.spoils(duty));
    }

    /** Words that can follow "because", unless the node is well. */
    public Optional<String> reason() {
        return findings.isEmpty()
                ? Optional.empty()
                : Optional.of(findings.entrySet().stream()
                        .map(finding -> finding.getKey().description()
                                + (finding.getValue().isEmpty() ? "" : " (" + finding.getValue() + ")"))
                        .collect(joining(", and ")));
    }
}
