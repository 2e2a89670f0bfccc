/** Hundreds of clients who query tables and a model on a fixed schedule, and check all that they are told. */
package dev.weft.bench.analysts;
