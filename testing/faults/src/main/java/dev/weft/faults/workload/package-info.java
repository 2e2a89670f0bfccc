/** The clients: a trainer, analysts and writers, all through the stock JDBC driver. */
package dev.weft.faults.workload;
