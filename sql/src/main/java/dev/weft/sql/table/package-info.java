/** The table format: records in the catalog, the tree of manifests below each, and the rules by which they change. */
package dev.weft.sql.table;
