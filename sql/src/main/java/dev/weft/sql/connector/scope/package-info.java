/** A statement has one {@code Scope}, which pins its snapshot, and {@code Names} resolves its tables there. */
package dev.weft.sql.connector.scope;
