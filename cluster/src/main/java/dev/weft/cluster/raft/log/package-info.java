/** The names of the log's entries and of its voters, and how two logs compare. */
package dev.weft.cluster.raft.log;
