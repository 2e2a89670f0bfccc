/** What all commands share: reaching a gateway, reporting failure, and drawing on the terminal. */
package dev.weft.server.cli;
