/** {@code weft demo}: a tour on a local cluster. */
package dev.weft.server.demo;
