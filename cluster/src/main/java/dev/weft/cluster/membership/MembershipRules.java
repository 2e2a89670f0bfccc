package dev.weft.cluster.membership;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules for the catalog's list of members, as pure functions. */
public final class MembershipRules {
    /**
     * The prefix of the keys that record which node holds each address. Joins contend on these keys only, so that
     * hundreds can join at once.
     */
    public static final String ADDRESS_PREFIX = "seat/";

    /**
     * Which node listens at an address.
     *
     * @param holder empty once a gateway has been removed, when another may have its vote
     * @param displaced whether the holder took the address from a member with another disk
     */
    private record AddressHolder(Optional<String> holder, boolean displaced) {}

    private MembershipRules() {}

    /** Records a node that has started. It displaces any other at its address, which cannot still be listening there. */
    public static Transaction join(Snapshot snapshot, Member joining) {
        String addressKey = addressKey(joining.address());
        Transaction.Builder change = Transaction.on(snapshot)
                .requireUnchanged(Member.key(joining.id()))
                .requireUnchanged(addressKey);
        Optional<Member> before = Member.in(snapshot, joining.id());
        Member after = before.map(known -> joining.withState(known.state())).orElse(joining);
        if (before.equals(Optional.of(after))) {
            return change.build();
        }
        if (snapshot.get(addressKey, AddressHolder.class)
                .flatMap(AddressHolder::holder)
                .equals(Optional.of(after.id()))) {
            // The address's entry stays as it is, since its revision tells how long the node has been there.
            return change.put(Member.key(after.id()), after).build();
        }
        before.ifPresent(known -> change.delete(addressKey(known.address())));
        snapshot.get(addressKey, AddressHolder.class)
                .flatMap(AddressHolder::holder)
                .ifPresent(holder -> change.delete(Member.key(holder)));
        boolean displaced = snapshot.get(addressKey, AddressHolder.class)
                .filter(seat ->
                        seat.displaced() || !seat.holder().orElse(after.id()).equals(after.id()))
                .isPresent();
        return change.put(Member.key(after.id()), after)
                .put(addressKey, new AddressHolder(Optional.of(after.id()), displaced))
                .build();
    }

    /** The ids of the members that started on another disk than the member before them at their address. */
    public static Set<String> displacers(Snapshot snapshot) {
        return snapshot.scan(ADDRESS_PREFIX, AddressHolder.class).stream()
                .filter(AddressHolder::displaced)
                .flatMap(seat -> seat.holder().stream())
                .collect(Collectors.toSet());
    }

    /** The revision at which the member took its address, if it still has it. */
    public static Optional<Long> seatedAt(Snapshot snapshot, Member member) {
        return snapshot.get(addressKey(member.address()))
                .filter(seat -> seat.as(AddressHolder.class).holder().equals(Optional.of(member.id())))
                .map(Entry::revision);
    }

    public static boolean wasRemoved(Snapshot snapshot, Address gateway) {
        return snapshot.get(addressKey(gateway), AddressHolder.class)
                .filter(occupant -> occupant.holder().isEmpty())
                .isPresent();
    }

    /** Commits only if no member has changed, so that two drains cannot each count on the other's node. */
    static Transaction setState(Snapshot snapshot, String id, Member.State state) {
        Member member = require(snapshot, id);
        return Transaction.on(snapshot)
                .requireUnchangedUnder(Member.PREFIX)
                .put(Member.key(id), member.withState(state))
                .build();
    }

    /**
     * Removes a member. The transaction commits only if the members are still those of this snapshot, a majority of
     * whom the caller has heard from.
     */
    static Transaction remove(Snapshot snapshot, String id) {
        Member member = require(snapshot, id);
        Transaction.Builder change =
                Transaction.on(snapshot).requireUnchangedUnder(Member.PREFIX).delete(Member.key(id));
        String addressKey = addressKey(member.address());
        return (member.gateway()
                        ? change.put(addressKey, new AddressHolder(Optional.empty(), false))
                        : change.delete(addressKey))
                .build();
    }

    private static Member require(Snapshot snapshot, String id) {
        return Member.in(snapshot, id).orElseThrow(() -> new ClusterException("There is no node " + id));
    }

    /** The key that says who holds an address. A joining node needs to read only this key and its own. */
    public static String addressKey(Address address) {
        return ADDRESS_PREFIX + address;
    }
}
