/** A run's memory, outside the heap and within a budget, and the disk that takes what does not fit. */
package dev.weft.executor.memory;
