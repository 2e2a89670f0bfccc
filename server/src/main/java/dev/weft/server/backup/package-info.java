/** {@code weft backup} and {@code weft restore}, and the folder that lies between them. */
package dev.weft.server.backup;
