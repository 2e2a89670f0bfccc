/** The gateway's end of {@code weft backup} and {@code weft restore}. It treats records and files as opaque. */
package dev.weft.sql.io.backup;
