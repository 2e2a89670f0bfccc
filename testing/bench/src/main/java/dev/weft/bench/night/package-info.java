/** A long night of training under load and faults, which checks that nothing grows that should not. */
package dev.weft.bench.night;
