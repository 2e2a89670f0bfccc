/** The node's main, the command line and the console. */
package dev.weft.server;
