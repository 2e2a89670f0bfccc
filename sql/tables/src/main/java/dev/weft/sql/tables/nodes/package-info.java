/** What operators see and do through SQL: {@code system.nodes} and {@code DRAIN NODE}. */
package dev.weft.sql.tables.nodes;
