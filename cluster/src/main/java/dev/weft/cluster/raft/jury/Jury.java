package dev.weft.cluster.raft.jury;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The workers whom the only gateway hears before it answers, so that it cannot answer from a past to which it was resumed or
 * put back. They are as many as a {@link Panel} would have, but deaths do not take them below five, or below three among fewer
 * workers. Of two jurors one is enough, and the {@link Hearing} after a start waits for both. See journal/losses-without-a-fix.md.
 *
 * @param outgoing the seats before a change, which count too until they have heard of it
 */
public record Jury(Set<Juror> seats, Set<Juror> outgoing) {
    public static final String KEY = "cluster/jury";
    public static final Jury NONE = new Jury(Set.of(), Set.of());

    private static final int SEATS = 5;
    private static final int FEW_SEATS = 3;
    private static final int PAIR = 2;

    public record Juror(String id, Address address) implements Peer {
        public static Juror of(Member member) {
            return new Juror(member.id(), member.address());
        }
    }

    /** A recovery gives up what the workers have seen, and so dismisses them. */
    public static Jury in(Snapshot snapshot) {
        return snapshot.get(KEY)
                .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                .map(entry -> entry.as(Jury.class))
                .orElse(NONE);
    }

    boolean isPair() {
        return seats.size() == PAIR;
    }

    public Set<Juror> all() {
        return Stream.concat(seats.stream(), outgoing.stream()).collect(toUnmodifiableSet());
    }

    /**
     * Whether most jurors vouch, or all have answered. In the second case whatever anyone remembers has been heard, so disks that
     * are empty or full do not stop the catalog for good.
     *
     * @param answers for each juror at whose place a node has answered, whether it is that juror, and has saved what it was shown
     */
    public boolean isSatisfiedBy(Map<Juror, Boolean> answers) {
        return awaitedAfter(answers).isEmpty();
    }

    /** The jurors who have not answered, among those seats or outgoing seats that the answers do not satisfy. */
    Set<Juror> awaitedAfter(Map<Juror, Boolean> answers) {
        return Stream.of(seats, outgoing)
                .filter(some -> some.stream()
                                .filter(one -> answers.getOrDefault(one, false))
                                .count()
                        <= (some.size() == PAIR ? 0 : some.size() / 2))
                .flatMap(Set::stream)
                .filter(one -> !answers.containsKey(one))
                .collect(toUnmodifiableSet());
    }

    /** The next jury, where no disk has failed. */
    public Jury next(List<Member> members, List<Member> alive, Predicate<Member> isWell) {
        return next(members, alive, isWell, _ -> true);
    }

    /**
     * The jury that follows this one, once this one has been heard. Sick members, and then dead ones, sit only where others are too few.
     *
     * @param canSave a worker that cannot vouches for nothing, so it adds no more seats than a dead one
     */
    public Jury next(List<Member> members, List<Member> alive, Predicate<Member> isWell, Predicate<Member> canSave) {
        if (!outgoing.isEmpty()) {
            return new Jury(seats, Set.of());
        }
        Predicate<Member> isSeated = one -> seats.contains(Juror.of(one));
        List<Member> sound = alive.stream().filter(canSave.or(Member::gateway)).toList();
        List<Member> well = sound.stream().filter(isWell.or(Member::gateway)).toList();
        List<Juror> ranked = Stream.of(
                        Panel.choose(well, isSeated),
                        well,
                        sound.stream().filter(isSeated).toList(),
                        sound,
                        alive.stream().filter(isSeated).toList(),
                        alive,
                        members.stream().filter(isSeated).toList(),
                        members)
                .flatMap(List::stream)
                .filter(Panel::maySit)
                .map(Juror::of)
                .distinct()
                .toList();
        int kept = ranked.size() >= SEATS ? SEATS : Math.min(ranked.size(), FEW_SEATS);
        int size =
                kept < PAIR ? 0 : Math.max(kept, Panel.choose(sound, isSeated).size());
        Jury changed = new Jury(Set.copyOf(ranked.subList(0, size)), seats);
        Map<Juror, Boolean> expected = changed.all().stream()
                .filter(juror -> alive.stream()
                        .anyMatch(one ->
                                one.id().equals(juror.id) || one.address().equals(juror.address)))
                .collect(toMap(
                        juror -> juror,
                        juror -> alive.stream().anyMatch(one -> one.id().equals(juror.id))));
        return !changed.seats.equals(seats) && changed.isSatisfiedBy(expected) ? changed : this;
    }
}
