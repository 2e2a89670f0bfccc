/**
 * The catalog {@code weft} as Trino sees it, through its public interfaces only.
 *
 * <p>A statement resolves its names in one {@code scope}. Trino plans it by asking {@code metadata}, and sends each
 * {@code handle} that it gets to the nodes, which {@code read} and {@code write} the files.
 */
package dev.weft.sql.tables.connector;
