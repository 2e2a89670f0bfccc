/** The web console: static pages, which get everything that they show by SQL. */
package dev.weft.server.console;
