/** Makes spools on a gateway, and reads batches out of them on any node. */
package dev.weft.training.input.spool;
