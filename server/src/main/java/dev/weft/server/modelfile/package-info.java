/** {@code weft export} and {@code weft import}. */
package dev.weft.server.modelfile;
