/** The evidence about each node's health, and the one {@link dev.weft.cluster.health.Judge} that weighs it. */
package dev.weft.cluster.health;
