/** The immutable tree that lists a table's files, with what is known of the values in each. It knows nothing of the catalog. */
package dev.weft.sql.tables.catalog.manifest;
