/** Tests the five promises of training, on the real membership, store and jobs. */
package dev.weft.simulation.training;
