/** The recursive language: syntax, binding, operators, the standard network. */
package dev.weft.language;
