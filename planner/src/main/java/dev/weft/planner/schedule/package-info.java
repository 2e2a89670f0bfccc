/** From a frame and a layout to each node's tasks, and the transfers between them. */
package dev.weft.planner.schedule;
