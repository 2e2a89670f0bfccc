/** What a schedule is expected to cost, in time, bytes and memory. */
package dev.weft.planner.cost;
