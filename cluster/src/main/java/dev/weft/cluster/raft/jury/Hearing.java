package dev.weft.cluster.raft.jury;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The workers that a new leader hears before it answers, since only they can tell that most gateways are on old disks. */
public final class Hearing {
    /** How long to wait for every worker. One that speaks later is still believed. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    public enum Need {
        NONE,
        /** See {@code VoterGate.isUnvouched}. */
        BRIEF,
        /** After a {@code ColdStart} for which no binding panel vouches, half of the workers must speak. That includes one of any majority. So must both of a {@link Jury} of two. */
        FULL
    }

    private final Map<String, Member> unheard = new HashMap<>();
    private final Deadline patienceEnds;
    private final boolean needsHalf;
    private final Set<Jury.Juror> pair;
    private int heard;

    public Hearing(Snapshot inherited, Need need) {
        patienceEnds = Deadline.after(need == Need.NONE ? Duration.ZERO : PATIENCE);
        // A larger jury is heard for every answer, and a recovery has just given up all that the workers have seen.
        Jury jury = Jury.in(inherited);
        needsHalf = need == Need.FULL && jury.equals(Jury.NONE) && Timeline.hasMarkInLineage(inherited);
        pair = need == Need.FULL && jury.isPair() ? jury.seats() : Set.of();
        Member.allIn(inherited).stream()
                .filter(member -> !member.gateway())
                .forEach(worker -> unheard.put(worker.id(), worker));
    }

    public synchronized void heard(String worker) {
        if (unheard.remove(worker) != null) {
            heard++;
        }
    }

    /** The disk that was at this address has been replaced, and will never speak. */
    public synchronized void foundEmpty(Address address) {
        unheard.values().removeIf(worker -> worker.address().equals(address));
    }

    public synchronized boolean hasHeardAll() {
        return unheard.isEmpty();
    }

    public boolean waitsForAll() {
        return !patienceEnds.passed() && !hasHeardAll();
    }

    /** The silent workers, if they are too many to go on without. */
    public synchronized List<Member> awaited() {
        List<Member> silent = needsHalf && unheard.size() > heard
                ? unheard.values().stream().filter(worker -> !worker.drains()).toList()
                : List.of();
        return silent.size() > heard
                ? silent
                : pair.stream()
                        .map(juror -> unheard.get(juror.id()))
                        .filter(Objects::nonNull)
                        .toList();
    }
}
