/** {@code weft sql}: a shell and a script runner, on the stock JDBC driver. */
package dev.weft.server.shell;
