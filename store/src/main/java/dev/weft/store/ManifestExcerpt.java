package dev.weft.store;

/**
 * Describes by their sizes the files that are wanted from under a {@link Manifest}. That says what to keep even while the
 * manifest is lost, when the collector would otherwise have to spare every older file.
 *
 * @param recordBytes a wanted file holds a whole number of records of this size, or is a manifest in turn
 * @param recordsMax how many records it holds at most
 */
public record ManifestExcerpt(int recordBytes, long recordsMax) {
    public ManifestExcerpt {
        if (recordBytes < 1) {
            throw new IllegalArgumentException("A record cannot have " + recordBytes + " bytes");
        }
    }

    public boolean includes(FileRef file) {
        return file.manifest() || (file.size() % recordBytes == 0 && file.size() / recordBytes <= recordsMax);
    }
}
