package dev.weft.cluster.raft;

import dev.weft.cluster.rpc.Address;

/** What the network of the model knows of a node. */
abstract class ModelNode {
    final Address address;
    boolean up = true;
    boolean paused;
    String rack = "";

    /** The answer to the call that was just handled waits for the disk until then. */
    long answersAt;

    /** Messages pass only between nodes on the same side. */
    int side;

    ModelNode(Address address) {
        this.address = address;
    }

    boolean runs() {
        return up && !paused;
    }

    @Override
    public String toString() {
        return address.host();
    }
}
