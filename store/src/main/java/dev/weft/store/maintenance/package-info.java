/**
 * Collection and repair. The {@link dev.weft.store.maintenance.StoreMaintenance}, on the leading gateway, works out which files are
 * alive and tells each node its share; the node's {@link dev.weft.store.maintenance.Sweeper} deletes what it should not have
 * and fetches what it should.
 */
package dev.weft.store.maintenance;
