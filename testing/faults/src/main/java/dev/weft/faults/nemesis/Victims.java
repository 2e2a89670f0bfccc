package dev.weft.faults.nemesis;

import dev.weft.faults.rig.Node;
import dev.weft.faults.rig.Rig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Whom a fault hits. */
enum Victims {
    WORKER,
    GATEWAY,
    FOLLOWER,
    LEADER,
    LEADER_AND_WORKER,
    ALL_GATEWAYS,
    MOST_GATEWAYS,
    ALL_GATEWAYS_BUT_ONE,
    ANY,
    MINORITY,
    /** Every gateway, with as many workers as still leaves them short of a majority. */
    GATEWAYS_IN_MINORITY,
    /** One of the smallest racks, since a larger one may have witnesses that are needed. */
    RACK,
    /** So many workers that at most half of the witnesses are left, whichever those are, and none of two. */
    HALF_OF_WITNESSES,
    ALL;

    private static final int WITNESSES_MAX = 6;

    List<Node> draw(Rig rig, Node leader, Random random) {
        List<Node> nodes = rig.nodes();
        List<Node> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        int count = rig.gateways().size();
        Stream<Node> gateways = shuffled.stream().filter(node -> node.index() < count);
        Stream<Node> workers = shuffled.stream().filter(node -> node.index() >= count);
        Stream<Node> victims = switch (this) {
            case WORKER -> workers.limit(1);
            case GATEWAY -> gateways.limit(1);
            case FOLLOWER -> gateways.filter(node -> node != leader).limit(1);
            case LEADER -> Stream.of(leader);
            case LEADER_AND_WORKER -> Stream.concat(Stream.of(leader), workers.limit(1));
            case ALL_GATEWAYS -> gateways;
            case MOST_GATEWAYS -> gateways.limit(count / 2 + 1);
            case ALL_GATEWAYS_BUT_ONE -> gateways.limit(count - 1);
            case ANY -> shuffled.stream().limit(1);
            case MINORITY -> shuffled.stream().limit((nodes.size() - 1) / 2);
            case GATEWAYS_IN_MINORITY ->
                Stream.concat(rig.gateways().stream(), workers).limit(Math.max(count, nodes.size() / 2));
            case RACK ->
                shuffled.stream()
                        .map(node -> nodes.stream()
                                .filter(other -> other.rack().equals(node.rack()))
                                .toList())
                        .min(Comparator.comparingInt(List::size))
                        .orElseThrow()
                        .stream();
            case HALF_OF_WITNESSES -> {
                int witnesses = Math.min(WITNESSES_MAX, nodes.size() - count);
                yield workers.skip(witnesses > 2 ? witnesses / 2 : 0);
            }
            case ALL -> nodes.stream();
        };
        return victims.toList();
    }
}
