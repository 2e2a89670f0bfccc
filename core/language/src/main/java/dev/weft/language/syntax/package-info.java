/** Splits a program into definitions. Trino's parser reads the queries and the index expressions. */
package dev.weft.language.syntax;
