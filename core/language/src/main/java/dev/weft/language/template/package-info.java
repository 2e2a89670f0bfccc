/**
 * A definition after binding: its joins and aggregations have become work on whole matrices, plus checks on shapes.
 * Only the values of its indices are still open.
 */
package dev.weft.language.template;
