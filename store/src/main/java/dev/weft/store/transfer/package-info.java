/** Moving a file's bytes between nodes: to its copy group when it is written, and from there when it is read. */
package dev.weft.store.transfer;
