package dev.weft.sql.spi.query;

import java.util.List;

/**
 * Has a query read only a part of some stored tables: the shares from {@code from} up to {@code to}, of so many. Which share a row is in
 * depends on its file alone, and not on the nodes.
 *
 * @param tables as {@code schema.table}
 */
public record FileShare(List<String> tables, int from, int to, int shares) {}
