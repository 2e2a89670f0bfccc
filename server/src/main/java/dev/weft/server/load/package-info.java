/** {@code weft load}: uploads files in pieces, then has the cluster parse and commit them in one statement. */
package dev.weft.server.load;
