/** {@code weft backup}, {@code weft backups} and {@code weft restore}, which give a gateway an order and follow its job. */
package dev.weft.server.backup;
