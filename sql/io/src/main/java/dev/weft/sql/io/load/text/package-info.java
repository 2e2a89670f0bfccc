/** Reading CSV and JSON Lines: how a file is cut into pieces, how values are spelled, and which types suit them. */
package dev.weft.sql.io.load.text;
