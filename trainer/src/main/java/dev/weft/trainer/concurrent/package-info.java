/** Running several calls at once. */
package dev.weft.trainer.concurrent;
