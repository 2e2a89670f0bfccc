/** A gateway's disk: its log, its images, and the state machine that they feed. */
package dev.weft.cluster.raft.folder;
