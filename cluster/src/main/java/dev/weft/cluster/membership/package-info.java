/** Who belongs to the cluster, which the catalog records, and who is alive, which heartbeats tell. */
package dev.weft.cluster.membership;
