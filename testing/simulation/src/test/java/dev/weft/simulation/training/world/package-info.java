/** The machines, network, disks, consensus, executor and source on which the real nodes run. */
package dev.weft.simulation.training.world;
