package dev.weft.faults.nemesis;

import dev.weft.faults.rig.Node;
import dev.weft.faults.rig.Rig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Whom a fault hits. */
enum Victims {
    WORKER,
    FOLLOWER,
    LEADER,
    TWO_GATEWAYS,
    ANY,
    MINORITY,
    /** Every gateway, with as many workers as still leaves them short of a majority. */
    GATEWAYS_IN_MINORITY,
    ALL;

    List<Node> draw(List<Node> nodes, Node leader, Random random) {
        List<Node> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        Stream<Node> workers = shuffled.stream().filter(node -> node.index() >= Rig.GATEWAYS);
        return switch (this) {
            case WORKER -> workers.limit(1).toList();
            case FOLLOWER ->
                shuffled.stream()
                        .filter(node -> node.index() < Rig.GATEWAYS && node != leader)
                        .limit(1)
                        .toList();
            case LEADER -> List.of(leader);
            case TWO_GATEWAYS ->
                shuffled.stream()
                        .filter(node -> node.index() < Rig.GATEWAYS)
                        .limit(2)
                        .toList();
            case ANY -> shuffled.subList(0, 1);
            case MINORITY -> shuffled.subList(0, (nodes.size() - 1) / 2);
            case GATEWAYS_IN_MINORITY ->
                Stream.concat(nodes.stream().limit(Rig.GATEWAYS), workers)
                        .limit(Math.max(Rig.GATEWAYS, nodes.size() / 2))
                        .toList();
            case ALL -> nodes;
        };
    }
}
