/** Identity, membership, transport and the replicated catalog. */
package dev.weft.cluster;
