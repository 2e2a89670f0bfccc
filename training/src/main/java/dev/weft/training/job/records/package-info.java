/**
 * The rules by which models and jobs change in the catalog. Each is a pure function from a snapshot to a transaction
 * whose conditions name everything that the rule looked at.
 */
package dev.weft.training.job.records;
