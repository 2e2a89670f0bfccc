/** What protects files that the catalog does not name: writers' leases and readers' pins. */
package dev.weft.store.lease;
