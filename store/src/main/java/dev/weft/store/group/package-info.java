/** Copy groups: which nodes keep a file's copies, and how that changes when nodes come and go. */
package dev.weft.store.group;
