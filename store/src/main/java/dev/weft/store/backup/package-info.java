/** Moves files between the store and a backup, each node its own share. It knows nothing of what is in a file or a record. */
package dev.weft.store.backup;
