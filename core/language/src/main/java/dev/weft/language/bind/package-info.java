/** Turns each definition into a template, once, by reading which block indices its query joins and groups. */
package dev.weft.language.bind;
