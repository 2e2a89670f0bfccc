/**
 * Gives all uses of a {@code WITH} query or view the same rows, where a second computation could give others. Each use computes the
 * rows on its own and spools them on the gateway. The first to have them all wins, and every use passes on the winner's. So no use ever
 * waits for another, and the engine may run or cancel them in any order.
 */
package dev.weft.sql.trino.reuse;
