/**
 * One pass over a source. The SQL engine hands each row to a collector on the node where the row comes up, and the
 * gateway then asks those nodes for their findings, so no row crosses the network. Only to deal the copies of
 * repeated rows do the nodes exchange what they have kept.
 */
package dev.weft.training.input.scan;
