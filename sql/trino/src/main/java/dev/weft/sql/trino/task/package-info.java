/**
 * How tasks are started, watched and read: by direct calls on the same node, and over the cluster's own links to others.
 * Trino would use a dozen HTTP requests for each task, even on one node, and those cost far more than a small task itself.
 */
package dev.weft.sql.trino.task;
