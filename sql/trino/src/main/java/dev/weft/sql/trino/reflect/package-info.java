/** Reflection, for the places where a library has no public way in. Each use ties us to that library's version. */
package dev.weft.sql.trino.reflect;
