/** Who may sign in, and what each user may see and do. */
package dev.weft.sql.tables.access;
