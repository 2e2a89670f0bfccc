/** Frames, layout, schedules and the cost model, as pure functions. */
package dev.weft.planner;
