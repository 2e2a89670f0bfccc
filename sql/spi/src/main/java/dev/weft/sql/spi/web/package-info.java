/** What an extension answers over HTTP. */
package dev.weft.sql.spi.web;
