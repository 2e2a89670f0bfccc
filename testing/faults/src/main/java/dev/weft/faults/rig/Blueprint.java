package dev.weft.faults.rig;

/** What kind of cluster to start. A guarded one encrypts all its traffic and asks for passwords. With 0 racks, no node names one. */
public record Blueprint(
        int nodes,
        int gateways,
        int racks,
        boolean dedicated,
        boolean guarded,
        String memory,
        int threads,
        boolean keepsHistory) {}
