/** A frame's schedule as a dataflow of small operations, and the choice of which to run as their inputs arrive. */
package dev.weft.executor.flow;
