/** The benchmarks, run as a client. */
package dev.weft.bench;
