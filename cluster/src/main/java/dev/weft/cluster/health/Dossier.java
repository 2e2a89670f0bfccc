package dev.weft.cluster.health;

import dev.weft.cluster.health.Evidence.Reading;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** All that the {@link Judge} knows of one node. */
final class Dossier {
    /** The time over which silences are averaged. One pause is forgotten before it can prove anything. */
    private static final double SILENCE_MEMORY_MILLIS = 6_000;

    /** After an election, a gateway needs a moment to hear of it and to say so. */
    private static final long LEFT_OUT_MILLIS_MAX = 4_000;

    private final Map<Ailment, Charge> charges = new EnumMap<>(Ailment.class);
    private boolean alive = true;
    private long silentMillis;
    private long leftOutMillis;
    private double silentShare;
    private Optional<String> boot = Optional.empty();
    private Evidence evidence = Evidence.NONE;

    /** @param extraMillis how much longer than usual the first heartbeat may take */
    Dossier(long extraMillis) {
        silentMillis = -extraMillis;
    }

    /** Takes a heartbeat, and returns whether it came from another process than the last. */
    boolean hear(String bootId, Evidence latest) {
        boolean restarted = boot.isPresent() && !boot.get().equals(bootId);
        if (restarted) {
            // The disk and the link are the same as before, so they must still prove themselves.
            silentShare = 0;
            charge(Ailment.PAUSES).dismiss();
            charge(Ailment.FAILED_A_JOB).dismiss();
        }
        alive = true;
        silentMillis = 0;
        boot = Optional.of(bootId);
        evidence = latest;
        return restarted;
    }

    /** @param overdueMillis the silence after which a heartbeat is overdue */
    void pass(long millis, long overdueMillis) {
        silentMillis += millis;
        if (alive && boot.isPresent()) {
            silentShare += ((silentMillis > overdueMillis ? 1 : 0) - silentShare) * millis / SILENCE_MEMORY_MILLIS;
        }
    }

    /** @param led whether the judge's own gateway knows a leader. Without one, no gateway is worse off than the others */
    void passUnderLeader(long millis, boolean led) {
        leftOutMillis = led && evidence.admitted().contains(Ailment.NO_LEADER) ? leftOutMillis + millis : 0;
    }

    void takeForDown() {
        alive = false;
        evidence = Evidence.NONE;
    }

    boolean isAlive() {
        return alive;
    }

    long silentMillis() {
        return silentMillis;
    }

    /** A node that is starting is slow at everything, and is neither judged nor a yardstick. */
    Optional<Reading> reading(Measure measure) {
        if (!alive || evidence.admitted().contains(Ailment.STARTING)) {
            return Optional.empty();
        }
        return measure == Measure.SILENCE
                ? Optional.of(new Reading(1000 * silentShare, false))
                : Optional.ofNullable(evidence.readings().get(measure));
    }

    Charge charge(Ailment ailment) {
        return charges.computeIfAbsent(ailment, _ -> new Charge());
    }

    /** Accusations do not count, since they only tell jobs which nodes to take last. */
    boolean isBlamed() {
        return alive
                && Stream.of(Measure.values())
                        .anyMatch(measure -> charge(measure.ailment()).isConvicted());
    }

    Verdict verdict() {
        if (!alive) {
            return Verdict.WELL.with(Ailment.DOWN);
        }
        Map<Ailment, String> findings = new EnumMap<>(Ailment.class);
        evidence.admitted().forEach(ailment -> findings.put(ailment, ""));
        if (leftOutMillis <= LEFT_OUT_MILLIS_MAX) {
            findings.remove(Ailment.NO_LEADER);
        }
        charges.forEach((ailment, charge) -> charge.conviction().ifPresent(seen -> findings.put(ailment, seen)));
        return new Verdict(findings);
    }
}
