/** The benchmark of all that is not training: queries, lookups, crowds, scoring, moving rows and starting. */
package dev.weft.bench.everyday;
