/** What every worker remembers of the catalog, and the workers whom a gateway must hear before it answers. */
package dev.weft.cluster.raft.jury;
