/** Which node holds which tile of each matrix. */
package dev.weft.planner.layout;
