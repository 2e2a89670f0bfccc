/** Files of which no copy is left: finding them, naming what needs them, and writing them off. */
package dev.weft.sql.io.lost;
