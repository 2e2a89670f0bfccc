package dev.weft.planner.layout;

import java.util.List;

/**
 * The part of a layout that is kept when its shares are evened out.
 *
 * @param machines in the order of their places
 */
public record LayoutSkeleton(Geometry.Strategy strategy, int replicas, List<Integer> machines) {}
