/** Functions on places, which Trino keeps in a plugin that is not published for our release. */
package dev.weft.sql.io.geo;
