/** The user's whole night, on tables that are larger than the nodes' memory. */
package dev.weft.bench.estate;
