/** The executor's threads: they plan frames, call kernels, and trade blocks directly with the other nodes. */
package dev.weft.executor.run;
