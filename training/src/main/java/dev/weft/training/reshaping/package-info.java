/** How a trained model gets another definition, and a next version that suits it: wider layers, other inputs, or all of another model. */
package dev.weft.training.reshaping;
