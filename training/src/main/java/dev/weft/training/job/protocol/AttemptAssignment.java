package dev.weft.training.job.protocol;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.planner.layout.Layout;
import dev.weft.training.model.Model;
import dev.weft.training.version.Version;
import java.util.List;
import java.util.Optional;

/**
 * All that a node needs to take part in an attempt. Every node gets the same.
 *
 * @param seats in the layout's order
 * @param from empty if the attempt begins by making version 0
 */
public record AttemptAssignment(
        RunId run, Peer.Named driver, Model model, Layout layout, List<AssignedNode> seats, Optional<Version> from) {
    /** @param memoryBytes what the planner expects the node to need */
    public record AssignedNode(Peer.Named node, long memoryBytes) {}

    /**
     * An assignment as it is sent. It lists every node and goes to every node, so it is encoded only once, and
     * compressed.
     */
    public record Packed(byte[] bytes) {
        public AttemptAssignment unpack() {
            return Json.unpack(bytes, AttemptAssignment.class);
        }
    }

    public Packed pack() {
        return new Packed(Json.pack(this));
    }

    public List<Peer.Named> nodes() {
        return seats.stream().map(AssignedNode::node).toList();
    }

    public long fromVersion() {
        return from.map(Version::number).orElse(-1L);
    }
}
