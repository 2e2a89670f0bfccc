/** Faults, and the seeded schedule that draws them. */
package dev.weft.faults.nemesis;
