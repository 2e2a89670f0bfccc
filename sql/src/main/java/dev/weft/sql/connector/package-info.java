/**
 * The catalog {@code weft} as Trino sees it, through its public interfaces only.
 *
 * <p>A statement has one {@code Scope}, which pins its snapshot, and {@code Names} resolves its tables there.
 *
 * <p>A read: {@code ReadMetadata} narrows a {@code ScanHandle}, {@code FileSplitSource} walks the manifests and cuts the
 * files that remain into splits, {@code SplitPlacer} chooses their nodes, and {@code Scans} opens each where it lands.
 *
 * <p>A write: {@code WeftMetadata} makes a {@code WriteHandle}, {@code Routing} deals the rows to the writers, a {@code
 * TableSink} or {@code ChangeSink} on each node fills files, and their {@code Fragments} come back to be committed.
 */
package dev.weft.sql.connector;
