/** One Ratis server, the guards on its messages, and the supervisor that keeps one running. */
package dev.weft.cluster.raft.replica;
