package dev.weft.store.group;

import static dev.weft.store.group.TriplePlan.COPIES;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.Lists;
import dev.weft.cluster.membership.Member;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Gives each node three seats in triples, and changes few of the triples that there are. It fills the empty seats, and
 * then swaps seats while that spreads triples over machines and racks, or gives nodes more distinct partners.
 */
final class TripleSearch {
    private static final int EMPTY = -1;
    private static final int COST_OF_SHARING_A_MACHINE = 4_096;
    private static final int COST_OF_SHARING_A_RACK = 32;

    private final List<Member> nodes;
    private final int[] machines;
    private final int[] racks;

    /** How many pairs in a triple must share a rack, for want of racks. */
    private final int rackSharingMin;

    /** The node in each seat. Three seats in a row make a triple. */
    private final int[] seats;

    /** For each two nodes, in how many triples they meet. */
    private final byte[][] meetings;

    TripleSearch(List<Member> nodes) {
        this.nodes = nodes;
        machines = numbered(nodes, Member::machine);
        racks = numbered(nodes, Member::rack);
        rackSharingMin = switch ((int) Arrays.stream(racks).distinct().count()) {
            case 1 -> 3;
            case 2 -> 1;
            default -> 0;
        };
        seats = new int[COPIES * nodes.size()];
        meetings = new byte[nodes.size()][nodes.size()];
    }

    /** @param earlier triples that may name other nodes, or too few. The first ones are the last to be changed */
    List<List<String>> from(List<List<String>> earlier) {
        fillEmptySeats(seat(earlier));
        IntStream.range(0, nodes.size()).forEach(triple -> count(triple, 1));
        for (boolean improved = true; improved; ) {
            improved = false;
            for (int triple = nodes.size() - 1; triple >= 0; triple--) {
                improved |= improve(triple);
            }
        }
        List<String> ids =
                Arrays.stream(seats).mapToObj(node -> nodes.get(node).id()).toList();
        return Lists.partition(ids, COPIES).stream().map(List::copyOf).toList();
    }

    /** Seats the nodes as they sat, whole triples first, and returns how many seats each has. */
    private int[] seat(List<List<String>> earlier) {
        Map<String, Integer> numbers = new HashMap<>();
        nodes.forEach(node -> numbers.put(node.id(), numbers.size()));
        List<int[]> remains = earlier.stream()
                .map(triple -> triple.stream()
                        .mapToInt(id -> numbers.getOrDefault(id, EMPTY))
                        .filter(node -> node != EMPTY)
                        .limit(COPIES)
                        .toArray())
                .sorted(comparingInt(triple -> -triple.length))
                .limit(nodes.size())
                .toList();
        Arrays.fill(seats, EMPTY);
        int[] seatsOf = new int[nodes.size()];
        for (int triple = 0; triple < remains.size(); triple++) {
            int seat = COPIES * triple;
            for (int node : remains.get(triple)) {
                if (seatsOf[node] < COPIES) {
                    seatsOf[node]++;
                    seats[seat++] = node;
                }
            }
        }
        return seatsOf;
    }

    private void fillEmptySeats(int[] seatsOf) {
        int node = -1;
        for (int seat = 0; seat < seats.length; seat++) {
            if (seats[seat] == EMPTY) {
                do {
                    node = (node + 1) % nodes.size();
                } while (seatsOf[node] == COPIES);
                seatsOf[node]++;
                seats[seat] = node;
            }
        }
    }

    /** Makes the best swap of one of the triple's seats, and returns whether any gained. */
    private boolean improve(int triple) {
        count(triple, -1);
        if (count(triple, 1) == 0) {
            return false;
        }
        int bestGain = 0;
        int bestOwn = 0;
        int bestOther = 0;
        for (int other = seats.length - 1; other >= 0; other--) {
            for (int own = COPIES * triple; own < COPIES * (triple + 1) && other / COPIES != triple; own++) {
                int gain = swap(own, other);
                swap(own, other);
                if (gain > bestGain) {
                    bestGain = gain;
                    bestOwn = own;
                    bestOther = other;
                }
            }
        }
        return bestGain > 0 && swap(bestOwn, bestOther) > 0;
    }

    /** Swaps the nodes in two seats of different triples, and returns by how much the cost fell. */
    private int swap(int first, int second) {
        int before = count(first / COPIES, -1) + count(second / COPIES, -1);
        int node = seats[first];
        seats[first] = seats[second];
        seats[second] = node;
        return before - count(first / COPIES, 1) - count(second / COPIES, 1);
    }

    /** Counts the triple's meetings in or out, and returns what it costs beside the other triples that are counted. */
    private int count(int triple, int change) {
        int cost = -COST_OF_SHARING_A_RACK * rackSharingMin;
        for (int place = 0; place < COPIES; place++) {
            int one = seats[COPIES * triple + place];
            int other = seats[COPIES * triple + (place + 1) % COPIES];
            byte[] row = meetings[Math.min(one, other)];
            int met = row[Math.max(one, other)];
            row[Math.max(one, other)] = (byte) (met + change);
            cost += Math.min(met, met + change)
                    + (machines[one] == machines[other] ? COST_OF_SHARING_A_MACHINE : 0)
                    + (racks[one] == racks[other] ? COST_OF_SHARING_A_RACK : 0);
        }
        return cost;
    }

    private static int[] numbered(List<Member> nodes, Function<Member, String> place) {
        Map<String, Integer> numbers = new HashMap<>();
        return nodes.stream()
                .mapToInt(node -> numbers.computeIfAbsent(place.apply(node), _ -> numbers.size()))
                .toArray();
    }
}
