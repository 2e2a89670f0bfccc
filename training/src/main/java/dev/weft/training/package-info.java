/** Jobs, the feed, the block executor, commits, recovery and scoring. */
package dev.weft.training;
