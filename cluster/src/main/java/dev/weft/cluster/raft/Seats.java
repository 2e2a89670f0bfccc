package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Jury.Juror;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells which workers sit on the {@link Panel} or the {@link Jury}, now or once some are away. */
public final class Seats {
    private Seats() {}

    public static boolean isSeated(Snapshot snapshot, String node) {
        Stream<String> panel =
                snapshot
                        .get(Panel.KEY)
                        .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                        .stream()
                        .flatMap(entry -> entry.as(Panel.class).seats().stream())
                        .map(Panel.Seat::id);
        return Stream.concat(panel, Jury.in(snapshot).seats().stream().map(Jury.Juror::id))
                .anyMatch(node::equals);
    }

    /** Every commit waits for the panel, so workers that are sick or about to stop sit only where it would otherwise shrink. */
    static List<Member> choose(List<Member> answering, Predicate<Member> isFit, Predicate<Member> isSeated) {
        List<Member> ofAll = Panel.choose(answering, isSeated);
        List<Member> ofFit = Panel.choose(
                answering.stream().filter(isFit.or(Member::gateway)).toList(), isSeated);
        return ofFit.size() < ofAll.size() ? ofAll : ofFit;
    }

    /** Whether the witnesses would let a rack go, once all other nodes are up and the seats have moved as far as they will. */
    public static boolean canDoWithout(Snapshot snapshot, String rack) {
        return canDoWithout(Member.allIn(snapshot), one -> isSeated(snapshot, one.id()), rack);
    }

    static boolean canDoWithout(List<Member> members, Predicate<Member> isSeated, String rack) {
        Predicate<Member> stays = one -> !one.rack().equals(rack);
        Voters voters = new Voters(each(members, Member::gateway, Member::address), Set.of());
        Set<Address> staying = each(members, stays, Member::address);
        if (voters.all().size() > 1 && !voters.isMajority(staying)) {
            // The rack waits for a drained gateway to be replaced, which is not for the witnesses to judge.
            return true;
        }
        Set<Seat> seats =
                each(choose(members, stays, isSeated), _ -> true, one -> new Seat(one.id(), one.address(), 0));
        Jury jury = new Jury(each(members, isSeated, Juror::of), Set.of()).next(members, members, stays);
        return new LeaveRule(
                        new Quorum(voters, List.of(new Panel(0, seats, Set.of()))), new Jury(jury.seats(), Set.of()))
                .waitsFor(each(members, stays.negate(), Member::address), staying)
                .isEmpty();
    }

    private static <T> Set<T> each(List<Member> members, Predicate<Member> which, Function<Member, T> part) {
        return members.stream().filter(which).map(part).collect(toUnmodifiableSet());
    }
}
