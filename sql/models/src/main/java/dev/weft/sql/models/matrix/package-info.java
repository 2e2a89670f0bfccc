/** The SQL type MATRIX and its functions, which run the same kernels as training. */
package dev.weft.sql.models.matrix;
