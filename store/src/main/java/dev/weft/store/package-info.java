/** Immutable replicated files: placement, checksums, repair, collection. */
package dev.weft.store;
