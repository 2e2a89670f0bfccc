/** A cluster of processes on one machine. */
package dev.weft.server.local;
