/** One node's copies: their format, and how they reach the disk and come back from it. Knows nothing of other nodes. */
package dev.weft.store.disk;
