package dev.weft.sql.tables.access;

import io.trino.spi.connector.CatalogSchemaTableName;
import java.util.Set;

/**
 * The tables and views that the text of a query names.
 *
 * @param sameForAll whether it is known to give every user the same rows of those
 */
public record QueryNames(Set<CatalogSchemaTableName> tables, boolean sameForAll) {}
