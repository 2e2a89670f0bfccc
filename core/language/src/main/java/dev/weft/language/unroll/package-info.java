/** Fills the indices into templates, checks their shapes, and finds each iteration's operators and state. */
package dev.weft.language.unroll;
