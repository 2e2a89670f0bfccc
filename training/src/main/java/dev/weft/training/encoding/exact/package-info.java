/** Sums that do not depend on the order of their terms, so that any cluster arrives at the same bits. */
package dev.weft.training.encoding.exact;
