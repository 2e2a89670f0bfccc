/** The catalog as its users see it, and the pure state machine behind it: JSON records under ordered keys. */
package dev.weft.cluster.catalog;
