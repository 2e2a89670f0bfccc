package dev.weft.planner;

import dev.weft.planner.cost.Estimate;
import dev.weft.planner.layout.Layout;

/** A layout, and what an iteration on it is expected to cost. */
public record Plan(Layout layout, Estimate estimate) {
    public double seconds() {
        return estimate.seconds();
    }
}
