package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toCollection;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.Witness.Sighting;
import dev.weft.cluster.raft.Witness.Testimony;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Finds out from the workers whether a cluster's only gateway has been put back to an old disk. Every revision that it
 * showed before this process started was on its disk. So if a {@link Witness} saw one from an earlier process that lies
 * beyond what this process found, the disk has forgotten, even if the catalog has counted past that revision since.
 */
final class Witnesses {
    /** How long to wait at the start for workers that do not speak. One that speaks later is still believed. */
    private static final Duration HEARING = Duration.ofSeconds(5);

    private final String process = UUID.randomUUID().toString();
    private final long revisionAtStart;
    private final Set<String> unheard;
    private final Deadline hearingEnds = Deadline.after(HEARING);

    /** @param atStart all that was on the disk, and no later change */
    Witnesses(Snapshot atStart) {
        revisionAtStart = atStart.revision();
        unheard = Member.allIn(atStart).stream()
                .filter(member -> !member.gateway())
                .map(Member::id)
                .collect(toCollection(HashSet::new));
    }

    synchronized boolean haveSpoken() {
        return unheard.isEmpty() || hearingEnds.passed();
    }

    /** Whether the worker knows of changes that the catalog lacks, other than those that a recovery gave up. */
    boolean contradicts(Testimony testimony, Snapshot latest) {
        Sighting seen = testimony.seen();
        return testimony.followedRevision() > latest.revision()
                || (!seen.process().equals(process)
                        && seen.revision() > revisionAtStart
                        && seen.revision() >= Lineage.startOf(latest.revision()));
    }

    /** Notes a testimony that contradicts nothing, and returns what the worker is to remember in its place. */
    synchronized Sighting accept(Testimony testimony, Snapshot latest) {
        unheard.remove(testimony.node());
        return new Sighting(process, latest.revision());
    }
}
