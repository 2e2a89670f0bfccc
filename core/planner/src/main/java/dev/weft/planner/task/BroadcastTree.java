package dev.weft.planner.task;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * How a message reaches all the nodes of its route: the first gets it, and hands it with half of the remaining route
 * to each of two others. The route is turned by one for each message, so that all nodes pass on equally many.
 */
public final class BroadcastTree {
    private BroadcastTree() {}

    public static List<Integer> turned(List<Integer> route, int turn) {
        List<Integer> turned = new ArrayList<>(route);
        Collections.rotate(turned, turn);
        return turned;
    }

    /** The routes of the copies that a node sends, given the nodes that remain after itself. */
    public static List<List<Integer>> branches(List<Integer> remaining) {
        if (remaining.size() < 2) {
            return remaining.isEmpty() ? List.of() : List.of(remaining);
        }
        int half = Math.ceilDiv(remaining.size(), 2);
        return List.of(remaining.subList(0, half), remaining.subList(half, remaining.size()));
    }

    /** How far ahead in a route of this length, counting round, lie the nodes that a node may pass a message to. */
    public static Set<Integer> strides(int length) {
        Set<Integer> strides = new TreeSet<>();
        if (length > 1) {
            int half = Math.ceilDiv(length - 1, 2);
            strides.add(1);
            strides.addAll(strides(half));
            if (length > 2) {
                strides.add(1 + half);
                strides.addAll(strides(length - 1 - half));
            }
        }
        return strides;
    }

    /** The number of hops from the sender to the last node. */
    public static int depth(int length) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(length);
    }
}
