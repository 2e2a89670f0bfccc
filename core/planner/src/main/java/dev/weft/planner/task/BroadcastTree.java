package dev.weft.planner.task;

import dev.weft.planner.layout.Turns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * How a message reaches all the nodes of its route. The first gets it, and sends a copy to each of the others if they are few. Otherwise
 * it hands the message with half of the remaining route to each of two, so that no node needs many links. The route is turned by one for
 * each message, so that all nodes pass on equally many.
 */
public final class BroadcastTree {
    /** More copies would save few further hops, and a node among 1,000 would hear from over 50 others. */
    private static final int COPIES_MAX = 4;

    /** An owner has only some of the micro-batches, so it can serve a whole row of the largest grids. */
    private static final int OWNERS_COPIES_MAX = 8;

    private BroadcastTree() {}

    /**
     * How many copies the sender makes itself. One that sends for every micro-batch makes one, or it would be a hot node. Senders that take
     * turns share the load of more, which save a hop.
     */
    public static int firstCopies(int length, Turns turns) {
        return turns.isAll() ? 1 : Math.min(length, OWNERS_COPIES_MAX);
    }

    static List<Integer> turned(List<Integer> route, int turn) {
        List<Integer> turned = new ArrayList<>(route);
        Collections.rotate(turned, turn);
        return turned;
    }

    /** The routes of the copies that a node sends, given the nodes that remain after itself. */
    public static List<List<Integer>> branches(List<Integer> remaining) {
        return split(remaining, branchCount(remaining.size()));
    }

    static List<List<Integer>> split(List<Integer> remaining, int count) {
        List<List<Integer>> branches = new ArrayList<>(count);
        for (int branch = 0; branch < count; branch++) {
            branches.add(remaining.subList(
                    Math.ceilDiv(branch * remaining.size(), count),
                    Math.ceilDiv((branch + 1) * remaining.size(), count)));
        }
        return branches;
    }

    /** How far ahead in a route of this length, counting round, lie the nodes that a node may pass a message to. */
    public static Set<Integer> strides(int length) {
        Set<Integer> strides = new TreeSet<>();
        for (List<Integer> branch : branches(IntStream.range(1, length).boxed().toList())) {
            strides.add(branch.getFirst());
            strides.addAll(strides(branch.size()));
        }
        return strides;
    }

    /** The number of hops from the sender to the last node. */
    public static int depth(int length) {
        return length <= 1 ? length : 1 + depth(Math.ceilDiv(length - 1, branchCount(length - 1)));
    }

    private static int branchCount(int remaining) {
        return remaining <= COPIES_MAX ? remaining : 2;
    }
}
