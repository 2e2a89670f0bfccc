package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The workers whom the only gateway hears before it answers, so that it cannot answer from a past to which it was resumed or
 * put back. They are five, so that any two may fail, or none. A seat belongs to an address, so a worker whose disk was
 * replaced still fills it. See journal/losses-without-a-fix.md.
 *
 * @param outgoing the seats before a change, which count too until they have heard of it
 */
record Jury(Set<Address> seats, Set<Address> outgoing) {
    static final String KEY = "cluster/jury";
    static final Jury NONE = new Jury(Set.of(), Set.of());

    private static final int SEATS = 5;

    /** A recovery gives up what the workers have seen, and so dismisses them. */
    static Jury in(Snapshot snapshot) {
        return snapshot.get(KEY)
                .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                .map(entry -> entry.as(Jury.class))
                .orElse(NONE);
    }

    Set<Address> all() {
        return Stream.concat(seats.stream(), outgoing.stream()).collect(toUnmodifiableSet());
    }

    boolean isSatisfiedBy(Collection<Address> heard) {
        return Stream.of(seats, outgoing)
                .allMatch(some ->
                        some.isEmpty() || some.stream().filter(heard::contains).count() > some.size() / 2);
    }

    /** The jury that follows this one, once this one has been heard. Dead members sit only where living ones are too few. */
    Jury next(List<Member> members, List<Member> alive) {
        if (!outgoing.isEmpty()) {
            return new Jury(seats, Set.of());
        }
        Set<Address> wanted = Stream.of(Panel.choose(alive, one -> seats.contains(one.address())), alive, members)
                .flatMap(List::stream)
                .filter(Panel::maySit)
                .map(Member::address)
                .distinct()
                .limit(SEATS)
                .collect(toUnmodifiableSet());
        Jury changed = new Jury(wanted.size() == SEATS ? wanted : Set.of(), seats);
        boolean canBeHeard =
                changed.isSatisfiedBy(alive.stream().map(Member::address).toList());
        return canBeHeard && !changed.seats.equals(seats) ? changed : this;
    }
}
