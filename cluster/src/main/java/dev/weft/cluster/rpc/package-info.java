/** Authenticated calls between nodes. */
package dev.weft.cluster.rpc;
