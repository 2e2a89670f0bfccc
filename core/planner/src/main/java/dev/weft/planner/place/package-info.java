/** Which node computes which part of each of a frame's operators, and where the light matrices live. */
package dev.weft.planner.place;
