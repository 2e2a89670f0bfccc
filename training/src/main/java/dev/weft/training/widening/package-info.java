/** How a trained standard network gets wider layers, as its next version and with the same predictions. */
package dev.weft.training.widening;
