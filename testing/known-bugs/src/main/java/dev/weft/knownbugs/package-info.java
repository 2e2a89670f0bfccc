/** The mark of a test that is expected to fail, because it shows a bug which is still open. */
package dev.weft.knownbugs;
