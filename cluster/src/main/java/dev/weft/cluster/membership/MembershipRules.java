package dev.weft.cluster.membership;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;

/** The rules for the catalog's list of members, as pure functions. */
public final class MembershipRules {
    /** Who holds each address. Joins contend on these keys only, so that hundreds can join at once. */
    private static final String SEAT_PREFIX = "seat/";

    /** @param holder empty once a gateway has been removed, when another may have its vote */
    private record Seat(Optional<String> holder) {}

    private MembershipRules() {}

    /** Records a node that has started. It displaces any other at its address, which cannot still be listening there. */
    public static Transaction join(Snapshot snapshot, Member joining) {
        String seatKey = seatKey(joining.address());
        Transaction.Builder change = Transaction.on(snapshot)
                .requireUnchanged(Member.key(joining.id()))
                .requireUnchanged(seatKey);
        Optional<Member> before = Member.in(snapshot, joining.id());
        Member after = before.map(known -> joining.withState(known.state())).orElse(joining);
        if (before.equals(Optional.of(after))) {
            return change.build();
        }
        before.ifPresent(known -> change.delete(seatKey(known.address())));
        snapshot.get(seatKey, Seat.class).flatMap(Seat::holder).ifPresent(holder -> change.delete(Member.key(holder)));
        return change.put(Member.key(after.id()), after)
                .put(seatKey, new Seat(Optional.of(after.id())))
                .build();
    }

    public static boolean wasRemoved(Snapshot snapshot, Address gateway) {
        return snapshot.get(seatKey(gateway), Seat.class)
                .filter(seat -> seat.holder().isEmpty())
                .isPresent();
    }

    static Transaction setState(Snapshot snapshot, String id, Member.State state) {
        Member member = require(snapshot, id);
        return Transaction.on(snapshot)
                .requireUnchanged(Member.key(id))
                .put(Member.key(id), member.withState(state))
                .build();
    }

    /** Valid only for the members of this snapshot, a majority of whom the caller has heard from. */
    static Transaction remove(Snapshot snapshot, String id) {
        Member member = require(snapshot, id);
        Transaction.Builder change =
                Transaction.on(snapshot).requireUnchangedUnder(Member.PREFIX).delete(Member.key(id));
        String seatKey = seatKey(member.address());
        return (member.gateway() ? change.put(seatKey, new Seat(Optional.empty())) : change.delete(seatKey)).build();
    }

    private static Member require(Snapshot snapshot, String id) {
        return Member.in(snapshot, id).orElseThrow(() -> new ClusterException("There is no node " + id));
    }

    /** With its own key, all that a joining node needs to read. */
    public static String seatKey(Address address) {
        return SEAT_PREFIX + address;
    }
}
