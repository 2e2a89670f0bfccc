/** How gateways call each other and their workers, and which answers count. */
package dev.weft.cluster.raft.call;
