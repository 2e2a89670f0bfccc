package dev.weft.sql.spi.function;

import io.trino.spi.function.table.TableFunctionProcessorProvider;

/**
 * Marks the processors of a table function that has one input with no partitioning and no order, and that takes it page
 * by page as it comes. Trino would otherwise collect each thread's whole input in memory first.
 *
 * <p>A result's pass-through indexes may refer only to the page that the processor was last given. A processor that is
 * {@link AutoCloseable} is closed however the query ends.
 */
public interface StreamingProcessors extends TableFunctionProcessorProvider {}
