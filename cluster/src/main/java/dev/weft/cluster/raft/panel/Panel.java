package dev.weft.cluster.raft.panel;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The workers that witness the commits of several gateways. The leader names them in the log.
 *
 * <p>A panel of three or five <i>binds</i>: nothing goes on without a majority of it. A panel of one cannot bind, or that
 * worker's failure would stop the catalog. Its witness may object unless all gateways agree. Its silence holds up no
 * majority that includes the {@code core}, except that of five gateways it then takes four. See journal/witnesses.md.
 *
 * @param term of the leader that named it
 * @param core under a panel of one, the gateways that are left once a bare majority is. Otherwise it is empty
 */
public record Panel(long term, Set<Seat> seats, Set<Address> core) {
    public static final String KEY = "cluster/witnesses";
    public static final Panel NONE = new Panel(0, Set.of(), Set.of());

    private static final int SEATS_MAX = 5;
    private static final int SEATS_TO_BIND = 3;
    private static final int GATEWAYS_FOR_SIX_VOTES = 5;

    /** @param token names the witness's memory. A worker that has lost its file draws another, and so has no seat */
    public record Seat(String id, Address address, long token) implements Peer {}

    /** @param present the voters that answer the leader */
    public static Panel of(long term, Set<Seat> seats, Voters voters, Set<Address> present) {
        boolean bare = voters.previous().isEmpty()
                && present.size() == voters.current().size() / 2 + 1;
        return new Panel(term, seats, bare && !seats.isEmpty() && seats.size() < SEATS_TO_BIND ? present : Set.of());
    }

    /**
     * Chooses an odd number of the workers, in as many racks as there are, and on machines of their own if there are such.
     * An odd seat goes to a rack with most of the gateways, whose loss stops the catalog anyway. Otherwise those who have a
     * seat keep it. Three seats are taken where five would let one rack or machine stop the catalog.
     */
    public static List<Member> choose(Collection<Member> members, Predicate<Member> isSeated) {
        return choose(members, isSeated, 0);
    }

    /** @param seatsMin if that is three, two workers are both chosen, since a third seat will be {@linkplain #fillUp added} */
    public static List<Member> choose(Collection<Member> members, Predicate<Member> isSeated, int seatsMin) {
        List<Member> gateways = members.stream().filter(Member::gateway).toList();
        List<Member> left = new ArrayList<>(members);
        left.removeIf(member -> !maySit(member));
        int size = left.size() < seatsMin ? left.size() : Math.min(SEATS_MAX, left.size() - (left.size() + 1) % 2);
        List<Member> chosen = new ArrayList<>();
        while (chosen.size() < size) {
            Member next = left.stream()
                    .min(comparingLong((Member one) -> sharingMachine(one, gateways) + sharingMachine(one, chosen))
                            .thenComparingLong(one -> sharingRack(one, chosen))
                            .thenComparing(one -> sharingRack(one, gateways) <= gateways.size() / 2)
                            .thenComparing(one -> !isSeated.test(one))
                            .thenComparing(Member::id))
                    .orElseThrow();
            left.remove(next);
            chosen.add(next);
        }
        List<Member> fewer = chosen.subList(0, Math.min(chosen.size(), SEATS_TO_BIND));
        return exposure(fewer, gateways) < exposure(chosen, gateways) ? fewer : chosen;
    }

    /** How many racks and machines have most of these seats and no majority of the gateways, so that their loss would stop the rest. */
    private static long exposure(List<Member> seated, List<Member> gateways) {
        return Stream.<Function<Member, String>>of(Member::rack, Member::machine)
                .flatMap(place -> seated.stream()
                        .map(place)
                        .distinct()
                        .filter(name -> hasMostIn(name, place, seated) && !hasMostIn(name, place, gateways)))
                .count();
    }

    private static boolean hasMostIn(String name, Function<Member, String> place, List<Member> members) {
        return members.stream().map(place).filter(name::equals).count() > members.size() / 2;
    }

    public static boolean maySit(Member member) {
        return !member.gateway() && member.state() == Member.State.ACTIVE;
    }

    /** Only drains may end a binding panel, or a sixth vote. Deaths could otherwise let two majorities share nobody who remembers. */
    public int seatsMinAmong(Collection<Member> members, Voters voters) {
        long workers = members.stream().filter(Panel::maySit).count();
        if (binds() && workers >= SEATS_TO_BIND) {
            return SEATS_TO_BIND;
        }
        return workers > 0 && !seats.isEmpty() && voters.current().size() >= GATEWAYS_FOR_SIX_VOTES ? 1 : 0;
    }

    /** Adds as many of this panel's other seats as are needed. */
    public Set<Seat> fillUp(Set<Seat> living, int seatsMin) {
        Stream<Seat> others = seats.stream()
                .filter(seat -> living.stream().noneMatch(one -> one.id.equals(seat.id)))
                .sorted(comparing((Seat seat) -> living.stream().anyMatch(one -> one.address.equals(seat.address)))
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

    /** Two sets of four among five gateways and a witness share two, so one of those may have forgotten. */
    public boolean isSixthVoteBeside(Voters voters) {
        return seats.size() == 1 && voters.current().size() >= GATEWAYS_FOR_SIX_VOTES;
    }

    public boolean hasMajority(Predicate<Seat> counts) {
        return seats.stream().filter(counts).count() > seats.size() / 2;
    }

    /** Whether nothing is confirmed without this gateway, unless a majority of the panel has witnessed it. */
    public boolean answersFor(Address gateway) {
        return binds() || core.contains(gateway);
    }
}
