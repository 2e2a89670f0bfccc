/** What keeps tables' earlier versions and dropped tables for their time, and the statement that brings a dropped table back. */
package dev.weft.sql.tables.history;
