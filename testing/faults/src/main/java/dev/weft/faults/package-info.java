/** The promise checker, run as a client. */
package dev.weft.faults;
