/** Clients that record all that they send and get back. */
package dev.weft.faults.client;
