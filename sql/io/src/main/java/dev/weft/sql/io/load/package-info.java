/**
 * Bulk loading. A client uploads its files in pieces, which are staged in the store under a lease. Then it runs one
 * INSERT or CREATE TABLE AS over a table function that parses the pieces where they lie. SQL names only the
 * upload, never a path or a stored file.
 */
package dev.weft.sql.io.load;
