/** How a row of SQL values becomes a row of numbers, and how that is fitted to the data. No I/O happens here. */
package dev.weft.training.encoding;
