/** {@code weft unload}: runs a query, and writes its rows to a file as they arrive. */
package dev.weft.server.unload;
