/** The workers that vote beside several gateways, and the quorum that they make with them. */
package dev.weft.cluster.raft.panel;
