/** Users, roles and grants as the catalog records them. Everything here is a pure function of a snapshot. */
package dev.weft.sql.tables.accounts;
