/** Starts and disturbs real local clusters, as an operator would. */
package dev.weft.harness;
