/** Tells the audit log of a gateway's statements and requests. */
package dev.weft.sql.trino.audit;
