package dev.weft.training.job.protocol;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.RunSpec;
import dev.weft.planner.layout.Layout;
import dev.weft.training.model.Model;
import dev.weft.training.version.Version;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * All that a node needs to take part in an attempt. Every node that takes part from its start gets the same.
 *
 * @param seats in the layout's order
 * @param from empty if the attempt begins by making version 0
 * @param joinsAt the first iteration of the seats that the layout does not have yet, if the assignment is for those
 */
public record AttemptAssignment(
        RunId run,
        Peer.Named driver,
        Model model,
        Layout layout,
        List<AssignedNode> seats,
        Optional<Version> from,
        OptionalLong joinsAt) {
    public AttemptAssignment(
            RunId run,
            Peer.Named driver,
            Model model,
            Layout layout,
            List<AssignedNode> seats,
            Optional<Version> from) {
        this(run, driver, model, layout, seats, from, OptionalLong.empty());
    }

    /** @param memoryBytes what the planner expects the node to need */
    public record AssignedNode(Peer.Named node, long memoryBytes) {
        public RunSpec.Peer asPeer() {
            return new RunSpec.Peer(
                    node.id(), node.address().host(), node.address().blockPort());
        }
    }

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
        return joinsAt.isPresent()
                ? joinsAt.getAsLong() - 1
                : from.map(Version::number).orElse(-1L);
    }
}
