package dev.weft.sql.io.load.parquet;

import java.io.IOException;

/** Says that a file is sound, as far as we know, but that reading it would take more memory than this node can spare. */
public final class TooLargeException extends IOException {
    static final String FOOTER = "its footer is";

    private static final long serialVersionUID = 1;

    TooLargeException(String message) {
        super(message);
    }

    public boolean isOfFooter() {
        return getMessage().startsWith(FOOTER);
    }
}
