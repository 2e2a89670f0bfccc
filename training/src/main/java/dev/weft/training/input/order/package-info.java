/** The order in which a source's rows are fed, as pure functions of the seed and of the rows' content. */
package dev.weft.training.input.order;
