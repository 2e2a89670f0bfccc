/** Where to cut a graph of operators into frames: our way, and the rivals that it is measured against. */
package dev.weft.planner.frame.cut;
