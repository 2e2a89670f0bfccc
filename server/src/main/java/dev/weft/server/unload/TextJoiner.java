package dev.weft.server.unload;

import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvRecords;
import java.io.IOException;
import java.io.OutputStream;

/** Joins pieces of text end to end. Of their headers, only the first is kept. */
final class TextJoiner implements PieceJoiner {
    private final OutputStream out;
    private final boolean hasHeader;
    private boolean hasBegun;

    TextJoiner(OutputStream out, boolean hasHeader) {
        this.out = out;
        this.hasHeader = hasHeader;
    }

    @Override
    public void add(byte[] piece) throws IOException {
        var records = new CsvRecords("", 1, piece, piece.length, true, new CsvDialect(','));
        if (hasHeader && hasBegun) {
            records.next();
        }
        out.write(piece, records.position(), piece.length - records.position());
        hasBegun = true;
    }

    @Override
    public void finish() throws IOException {
        out.close();
    }
}
