/** A statement has one {@code ConnectorScope}, which pins its snapshot, and {@code NameResolver} resolves its tables there. */
package dev.weft.sql.tables.connector.scope;
