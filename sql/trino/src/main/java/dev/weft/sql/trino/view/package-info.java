/** Binds a view's query to the columns that it means, once, so that no later change of a source gives it another meaning. */
package dev.weft.sql.trino.view;
