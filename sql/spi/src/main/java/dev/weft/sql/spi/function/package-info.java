/** Table functions, and the ways in which they can ask the planner for help. */
package dev.weft.sql.spi.function;
