/** Turns a program's steps into an endless series of optimised frames. No rewrite changes a bit. */
package dev.weft.planner.frame;
