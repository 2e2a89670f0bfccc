/** The way in where a library has no seam. Each use ties us to that library's version. */
package dev.weft.sql.trino.reflect;
