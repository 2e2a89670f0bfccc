/** Where to cut a graph of operators into frames. The rivals that {@code ByteCutter} is measured against are with its tests. */
package dev.weft.planner.frame.cut;
