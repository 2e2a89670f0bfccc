/** What all kernels share: unchecked access to memory, and directives for the JIT. No other module may use it. */
package dev.weft.tensor.raw;
