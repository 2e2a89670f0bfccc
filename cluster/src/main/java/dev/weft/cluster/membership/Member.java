package dev.weft.cluster.membership;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.List;
import java.util.Optional;

/**
 * A node, as the catalog records it.
 *
 * @param id names the node's disk: it survives restarts, and an empty disk gets a new one. Letters, digits and dashes.
 *     Files on an id that is no longer a member are lost
 * @param machine what fails together; two copies never share one
 * @param computes whether it stores files and runs work; false for a dedicated gateway
 * @param memoryBytes the memory that the whole process may use
 */
public record Member(
        String id,
        Address address,
        String machine,
        String rack,
        boolean gateway,
        boolean computes,
        int cores,
        long memoryBytes,
        State state)
        implements Peer {
    /** Members are recorded under this prefix and their ids. Every node follows it. */
    public static final String PREFIX = "member/";

    public enum State {
        ACTIVE,
        /** The member still serves what it holds, but takes no new files or work. It stays while its leaving would cost a copy. */
        DRAINING,
        /** It is draining, and may leave once two other machines have its files. */
        DRAINING_BY_FORCE
    }

    public static String key(String id) {
        return PREFIX + id;
    }

    /** All members, in the order of their ids. */
    public static List<Member> allIn(Snapshot snapshot) {
        return snapshot.scan(PREFIX, Member.class);
    }

    public static Optional<Member> in(Snapshot snapshot, String id) {
        return snapshot.get(key(id), Member.class);
    }

    public boolean takesWork() {
        return computes && state == State.ACTIVE;
    }

    public boolean drains() {
        return state != State.ACTIVE;
    }

    public Member withState(State newState) {
        return new Member(id, address, machine, rack, gateway, computes, cores, memoryBytes, newState);
    }
}
