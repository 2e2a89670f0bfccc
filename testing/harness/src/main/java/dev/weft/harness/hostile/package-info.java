/** Clients that misbehave, for the tests and the promise checker. */
package dev.weft.harness.hostile;
