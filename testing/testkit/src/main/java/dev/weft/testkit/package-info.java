/** A whole cluster in one process, with no sockets, disks or threads, for tests and simulation. */
package dev.weft.testkit;
