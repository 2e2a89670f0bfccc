/** The way in: from a program's text to its steps, and from a network's options to its text. */
package dev.weft.language.compile;
