/** Shares the cluster among users, and between them and training: queues on the gateway, and a quota of CPU on each node. */
package dev.weft.sql.trino.admission;
