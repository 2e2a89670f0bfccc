package dev.weft.faults.rig;

/** What kind of cluster to start. A guarded one encrypts all its traffic and asks for passwords. */
public record Blueprint(
        int nodes,
        int gateways,
        boolean dedicated,
        boolean guarded,
        String memory,
        int threads,
        boolean keepsHistory) {}
