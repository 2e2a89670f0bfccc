package dev.weft.cluster.rpc;

/** The node that a call is for. A node that answers at the address under another id refuses the call. */
public interface Peer {
    /** The id that every node answers to. */
    String ANYONE = "";

    String id();

    Address address();

    static Peer of(String id, Address address) {
        return new Named(id, address);
    }

    /** Whichever node listens at the address. */
    static Peer at(Address address) {
        return new Named(ANYONE, address);
    }

    record Named(String id, Address address) implements Peer {}
}
