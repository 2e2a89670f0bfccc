package dev.weft.store.disk;

import java.io.IOException;

/** A copy does not hold the bytes that were written. */
final class CorruptCopyException extends IOException {
    CorruptCopyException(String message) {
        super(message);
    }
}
