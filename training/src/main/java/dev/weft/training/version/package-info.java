/**
 * Committed versions. A small record in the catalog names a manifest; the manifest lists one file of tiles for each node
 * that computed the version, and the history of losses.
 */
package dev.weft.training.version;
