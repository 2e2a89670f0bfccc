/**
 * Table functions that make up data on all nodes at once. Each row is a pure function of the seed and its number, so
 * a table is the same however the work is divided.
 */
package dev.weft.sql.io.generate;
