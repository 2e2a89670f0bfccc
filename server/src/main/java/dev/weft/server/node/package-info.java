/** {@code weft node}: one process of a cluster. */
package dev.weft.server.node;
