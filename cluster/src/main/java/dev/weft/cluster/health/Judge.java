package dev.weft.cluster.health;

import dev.weft.cluster.health.Evidence.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides from heartbeats and their {@link Evidence} which nodes are down, and which are sick. A node is slow only by
 * comparison with its peers, so a cluster that is slow everywhere blames nobody. The judge has no clock and does no I/O: it
 * is told how much time has passed. See journal/sick-nodes.md.
 */
public final class Judge {
    private static final long SILENCE_MILLIS_MAX = 4_500;

    /** The most that one tick counts for. Time during which this node itself was stalled says nothing about the others. */
    private static final long TICK_MILLIS_MAX = 500;

    /**
     * The extra time that a new member gets. It must fetch the list of members before it can send heartbeats, and
     * hundreds may be doing so at once.
     */
    private static final long JOINING_MILLIS = 10_000;

    private static final long BEAT_MILLIS_MIN = 250;
    private static final long BEAT_MILLIS_MAX = 1000;
    private static final long BEAT_MILLIS_PER_MEMBER = 10;
    private static final long BEAT_SLACK_MILLIS = 350;
    private static final int BLAMES_ONE_IN = 3;

    private final Map<String, Dossier> members = new TreeMap<>();

    /** The members that count as down whatever they say, because they cannot be called. */
    private final Set<String> uncallable = new HashSet<>();

    private Set<String> away = Set.of();
    private boolean led;

    /** A member came up or went down. */
    public record Turn(String node, boolean alive) {}

    /** How often each node of a cluster is to be heard. */
    public static Duration beatInterval(int members) {
        return Duration.ofMillis(Math.clamp(members * BEAT_MILLIS_PER_MEMBER, BEAT_MILLIS_MIN, BEAT_MILLIS_MAX));
    }

    /** Sets the members. When a gateway starts, all count as just heard from; a member that joins later gets extra time. */
    public List<Turn> track(Set<String> ids) {
        long extraMillis = members.isEmpty() ? 0 : JOINING_MILLIS;
        List<Turn> turns = new ArrayList<>();
        for (String id : List.copyOf(members.keySet())) {
            if (!ids.contains(id)) {
                turns.addAll(gone(id));
                members.remove(id);
            }
        }
        for (String id : ids) {
            if (!members.containsKey(id)) {
                members.put(id, new Dossier(extraMillis));
                turns.add(new Turn(id, true));
            }
        }
        return turns;
    }

    /** Sets the members whose absence an operator has announced. */
    public void excuse(Set<String> ids) {
        away = ids;
    }

    /** Sets whether this gateway knows a leader. */
    public void noteLeader(boolean known) {
        led = known;
    }

    /** Takes a heartbeat. A member that has restarted unnoticed goes down, and comes up again. */
    public List<Turn> heard(String id, String bootId, Evidence evidence) {
        Dossier member = members.get(id);
        if (member == null || uncallable.contains(id)) {
            return List.of();
        }
        boolean wasAlive = member.isAlive();
        boolean restarted = member.hear(bootId, evidence);
        evidence.accusations().forEach(this::accused);
        if (!wasAlive) {
            return List.of(new Turn(id, true));
        }
        return restarted ? List.of(new Turn(id, false), new Turn(id, true)) : List.of();
    }

    public List<Turn> tick(Duration elapsed) {
        long millis = Math.min(elapsed.toMillis(), TICK_MILLIS_MAX);
        long overdueMillis = beatInterval(members.size()).toMillis() + BEAT_SLACK_MILLIS;
        List<Turn> turns = new ArrayList<>();
        members.forEach((id, member) -> {
            member.pass(millis, overdueMillis);
            member.passUnderLeader(millis, led);
            // A node that gets no share of a job can show nothing, so time alone clears it.
            member.charge(Ailment.FAILED_A_JOB).improve(millis);
            if (member.silentMillis() > SILENCE_MILLIS_MAX) {
                turns.addAll(gone(id));
            }
        });
        for (Measure measure : Measure.values()) {
            compare(measure, millis);
        }
        return turns;
    }

    /** Takes a member for down until it is {@link #callable}. If half could not be called, the fault would rather be here. */
    public List<Turn> uncallable(String id) {
        if (2 * (uncallable.size() + 1) >= members.size()) {
            return List.of();
        }
        uncallable.add(id);
        return gone(id);
    }

    /** Lets the member's next heartbeat count again. */
    public void callable(String id) {
        uncallable.remove(id);
    }

    /** Takes a member for down until its next heartbeat, as when its port refuses connections. */
    public List<Turn> gone(String id) {
        Dossier member = members.get(id);
        if (member == null || !member.isAlive()) {
            return List.of();
        }
        member.takeForDown();
        return List.of(new Turn(id, false));
    }

    public boolean isAlive(String id) {
        Dossier member = members.get(id);
        return member != null && member.isAlive();
    }

    public Verdict verdict(String id) {
        Dossier member = members.get(id);
        if (member == null) {
            return Verdict.WELL;
        }
        return away.contains(id) ? member.verdict().with(Ailment.AWAY) : member.verdict();
    }

    /** The verdicts on the members that are not well. */
    public Map<String, Verdict> verdicts() {
        Map<String, Verdict> verdicts = new HashMap<>();
        members.keySet().forEach(id -> verdicts.put(id, verdict(id)));
        verdicts.values().removeIf(Verdict.WELL::equals);
        return verdicts;
    }

    private void accused(String id, String deed) {
        Dossier member = members.get(id);
        if (member != null && member.isAlive()) {
            Charge charge = member.charge(Ailment.FAILED_A_JOB);
            if (!charge.isConvicted()) {
                charge.worsen(0, deed);
                charge.convict();
            }
        }
    }

    private void compare(Measure measure, long millis) {
        Map<Dossier, Reading> readings = new LinkedHashMap<>();
        members.values().forEach(member -> member.reading(measure).ifPresent(seen -> readings.put(member, seen)));
        double[] sorted =
                readings.values().stream().mapToDouble(Reading::millis).sorted().toArray();
        readings.forEach((member, reading) -> {
            Charge charge = member.charge(measure.ailment());
            double peers = medianWithout(sorted, reading.millis());
            if (!measure.standsOut(reading.millis(), peers)) {
                charge.improve(millis);
            } else if (reading.busy()) {
                charge.excuse(millis);
            } else {
                charge.worsen(millis, measure.compare(reading.millis(), peers));
                if (charge.hasStoodFor(measure.proofMillis(readings.size())) && mayBlame(member)) {
                    charge.convict();
                }
            }
        });
    }

    /** The upper median of the values but one. A node that has no peers is its own. */
    private static double medianWithout(double[] sorted, double own) {
        int middle = (sorted.length - 1) / 2;
        return own > sorted[middle] ? sorted[middle] : sorted[Math.min(middle + 1, sorted.length - 1)];
    }

    /** The others must be able to do the work of all that are blamed. */
    private boolean mayBlame(Dossier member) {
        long alive = members.values().stream().filter(Dossier::isAlive).count();
        long blamed = members.values().stream().filter(Dossier::isBlamed).count();
        return member.isBlamed() || (alive > 1 && blamed < Math.max(1, alive / BLAMES_ONE_IN));
    }
}
