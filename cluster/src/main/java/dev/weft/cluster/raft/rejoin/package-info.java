/** The rules by which a gateway that may have forgotten takes part again, with or without an operator. */
package dev.weft.cluster.raft.rejoin;
