package dev.weft.training.job.protocol;

import dev.weft.cluster.rpc.Peer;
import dev.weft.planner.layout.Layout;
import java.util.List;

/**
 * Which node had which tiles, when a run last changed its shares. Its agents remember that, so that another driver can keep it.
 *
 * @param nodes in the layout's order
 */
public record Seating(Layout layout, List<Peer.Named> nodes) {}
