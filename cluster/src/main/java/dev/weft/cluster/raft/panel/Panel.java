package dev.weft.cluster.raft.panel;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The workers that witness the commits of several gateways. The leader names them in the log.
 *
 * <p>A panel of three or more <i>binds</i>: nothing goes on without a majority of it. Two majorities of four or six seats share two,
 * so one witness may forget as well. A smaller panel must outlast the failure of any seat, and so may lack one, as {@link Quorum} says.
 * See journal/witnesses.md.
 *
 * @param term of the leader that named it
 * @param core under a panel of one or two, the two gateways that are left of three, and a witness that is left of two.
 *     Otherwise it is empty. What is confirmed without one of its gateways has reached that witness, or else every seat
 */
public record Panel(long term, Set<Seat> seats, Set<Address> core) {
    public static final String KEY = "cluster/witnesses";
    public static final Panel NONE = new Panel(0, Set.of(), Set.of());

    private static final int SEATS_MAX = 6;
    private static final int SEATS_TO_BIND = 3;
    private static final int GATEWAYS_FOR_SIX_VOTES = 5;

    /** @param token names the witness's memory. A worker that has lost its file draws another, and so has no seat */
    public record Seat(String id, Address address, long token) implements Peer {}

    /** @param present the voters that answer the leader */
    public static Panel of(long term, Set<Seat> seats, Set<Seat> living, Voters voters, Set<Address> present) {
        // Two of five can vouch for a restart without a core, which would only bind them.
        boolean bare = voters.previous().isEmpty() && voters.current().size() == 3 && present.size() == 2;
        if (!bare || seats.isEmpty() || seats.size() >= SEATS_TO_BIND) {
            return new Panel(term, seats, Set.of());
        }
        Stream<Address> left =
                living.containsAll(seats) ? Stream.of() : living.stream().map(Seat::address);
        return new Panel(term, seats, Stream.concat(present.stream(), left).collect(toUnmodifiableSet()));
    }

    /**
     * Chooses workers in as many racks as there are, and on machines of their own if there are such. A rack with most of the
     * gateways, whose loss stops the catalog anyway, takes up to twice its share. Otherwise those who have a seat keep it. Fewer
     * seats are taken where more would let one rack or machine stop the catalog.
     */
    public static List<Member> choose(Collection<Member> members, Predicate<Member> isSeated) {
        List<Member> gateways = members.stream().filter(Member::gateway).toList();
        Predicate<Member> isBesideMost = one -> sharingRack(one, gateways) > gateways.size() / 2;
        List<Member> left = new ArrayList<>(members);
        left.removeIf(member -> !maySit(member));
        List<Member> ranked = new ArrayList<>();
        List<Member> best = List.of();
        while (ranked.size() < SEATS_MAX && !left.isEmpty()) {
            Member next = left.stream()
                    .min(comparingLong((Member one) -> sharingMachine(one, gateways) + sharingMachine(one, ranked))
                            .thenComparingLong(one -> sharingRack(one, ranked) * (isBesideMost.test(one) ? 1 : 2))
                            .thenComparing(one -> !isBesideMost.test(one))
                            .thenComparing(one -> !isSeated.test(one))
                            .thenComparing(Member::id))
                    .orElseThrow();
            left.remove(next);
            ranked.add(next);
            if (ranked.size() <= SEATS_TO_BIND || exposure(ranked, gateways) <= exposure(best, gateways)) {
                best = List.copyOf(ranked);
            }
        }
        return best;
    }

    /** How many racks and machines have half of these seats and no majority of the gateways, so that their loss would stop the rest. */
    private static long exposure(List<Member> seated, List<Member> gateways) {
        return Stream.<Function<Member, String>>of(Member::rack, Member::machine)
                .flatMap(place -> seated.stream()
                        .map(place)
                        .distinct()
                        .filter(name -> 2 * countIn(name, place, seated) >= seated.size()
                                && 2 * countIn(name, place, gateways) <= gateways.size()))
                .count();
    }

    private static long countIn(String name, Function<Member, String> place, List<Member> members) {
        return members.stream().map(place).filter(name::equals).count();
    }

    public static boolean maySit(Member member) {
        return !member.gateway() && member.state() == Member.State.ACTIVE;
    }

    /**
     * Adds this panel's other seats, as long as there are workers for them, up to three. Deaths could otherwise let two quorums share
     * nobody who remembers. A single seat is kept only beside five gateways, since three go on without it anyway.
     */
    public Set<Seat> fillUp(Set<Seat> living, Collection<Member> members, Voters voters) {
        List<String> workers =
                members.stream().filter(Panel::maySit).map(Member::id).toList();
        int wanted = Math.min(SEATS_TO_BIND, Math.min(seats.size(), workers.size()));
        int seatsMin = wanted == 1 && voters.current().size() < GATEWAYS_FOR_SIX_VOTES ? 0 : wanted;
        Stream<Seat> others = seats.stream()
                .filter(seat -> living.stream().noneMatch(one -> one.id.equals(seat.id)))
                .sorted(comparing((Seat seat) -> living.stream().anyMatch(one -> one.address.equals(seat.address)))
                        .thenComparing(seat -> !workers.contains(seat.id))
                        .thenComparing(Seat::id))
                .limit(Math.max(0, seatsMin - living.size()));
        return Stream.concat(living.stream(), others).collect(toUnmodifiableSet());
    }

    private static long sharingMachine(Member one, List<Member> others) {
        return others.stream()
                .filter(other -> other.machine().equals(one.machine()))
                .count();
    }

    private static long sharingRack(Member one, List<Member> others) {
        return others.stream().filter(other -> other.rack().equals(one.rack())).count();
    }

    /** The panel as it counts in a term. A recovery may give up what witnesses have seen, so it dismisses them. */
    public Panel in(long laterTerm) {
        return Lineage.startOf(laterTerm) > term ? NONE : this;
    }

    public boolean isSameAs(Panel other) {
        return seats.equals(other.seats) && core.equals(other.core);
    }

    public boolean binds() {
        return seats.size() >= SEATS_TO_BIND;
    }

    /** Each commit reaches one of two seats, so only both together can tell that the gateways are on old disks. */
    public boolean isPair() {
        return seats.size() == 2;
    }

    public boolean hasMajority(Predicate<Seat> counts) {
        return seats.stream().filter(counts).count() > seats.size() / 2;
    }

    /** Whether these nodes keep the word that the core has given. */
    boolean honoursCore(Set<Address> gateways, Predicate<Seat> agrees) {
        return gateways.containsAll(gatewaysOfCore()) || seatsOfCore().stream().allMatch(agrees);
    }

    /**
     * Whether every {@link Quorum} has one of these nodes, so that together they know of all that is confirmed, and can keep any leader
     * from confirming more. Of a panel that binds it takes a majority, which outlasts as many forgetful witnesses as a commit does.
     *
     * @param voters counts the old and the new together while one is being replaced, and is even only then
     */
    public boolean isGuardedBy(Set<Address> gateways, int voters, Predicate<Seat> heard) {
        if (binds()) {
            return hasMajority(heard);
        }
        if (gateways.size() > voters / 2 || (isPair() && hasMajority(heard))) {
            return true;
        }
        // A quorum that lacks a seat lacks at most one gateway.
        return (gateways.size() > 1 && voters % 2 == 1 && seats.stream().anyMatch(heard))
                || (!Collections.disjoint(gateways, gatewaysOfCore())
                        && seatsOfCore().stream().anyMatch(heard));
    }

    private Set<Address> gatewaysOfCore() {
        return Sets.difference(core, seats.stream().map(Seat::address).collect(toUnmodifiableSet()));
    }

    private Set<Seat> seatsOfCore() {
        Set<Seat> named = Sets.filter(seats, seat -> core.contains(seat.address));
        return named.isEmpty() ? seats : named;
    }
}
