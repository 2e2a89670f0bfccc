/** The statements about users, roles and grants. */
package dev.weft.sql.tables.access.syntax;
