/** The tables that have a row for each key: one node's share of their rows, and the messages that read and update them. */
package dev.weft.executor.keyed;
