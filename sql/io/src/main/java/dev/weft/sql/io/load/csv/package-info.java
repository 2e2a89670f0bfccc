/** CSV as in RFC 4180, in UTF-8. An empty field is NULL unless it is quoted. */
package dev.weft.sql.io.load.csv;
