/** Searches over options: which trials there are, and what drives them. The rules of a search's records are in {@code job.records}. */
package dev.weft.training.job.search;
