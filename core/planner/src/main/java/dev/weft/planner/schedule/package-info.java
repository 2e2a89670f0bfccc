/** From a frame and its placement to each node's tasks, and the transfers between them. */
package dev.weft.planner.schedule;
