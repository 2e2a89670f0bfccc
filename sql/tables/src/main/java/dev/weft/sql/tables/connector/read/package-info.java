/**
 * {@code FileSplitSource} walks the manifests and cuts the files that a scan needs into splits, {@code SplitPlacer}
 * chooses their nodes, and {@code Scans} opens each where it lands.
 */
package dev.weft.sql.tables.connector.read;
