/**
 * The catalog on the gateways. Apache Ratis orders transactions; its messages travel over our own authenticated calls,
 * where {@link dev.weft.cluster.raft.rejoin.VoterGate} adds what Raft leaves out: a voter whose disk may have forgotten.
 */
package dev.weft.cluster.raft;
