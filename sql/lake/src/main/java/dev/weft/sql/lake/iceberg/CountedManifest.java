package dev.weft.sql.lake.iceberg;

import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A manifest that is whole if it has so many entries, whatever its length. Iceberg's {@code rewrite_table_path} rewrites a table's
 * manifests, and leaves their former lengths in its lists.
 */
record CountedManifest(InputFile file, long entries) implements InputFile {
    /** Returns the bare file if its list counts no entries. */
    static InputFile of(InputFile file, ManifestFile listed) {
        if (listed.addedFilesCount() == null
                || listed.existingFilesCount() == null
                || listed.deletedFilesCount() == null) {
            return file;
        }
        long entries = (long) listed.addedFilesCount() + listed.existingFilesCount() + listed.deletedFilesCount();
        return entries > 0 ? new CountedManifest(file, entries) : file;
    }

    @Override
    public long getLength() {
        return file.getLength();
    }

    @Override
    public SeekableInputStream newStream() {
        return file.newStream();
    }

    @Override
    public String location() {
        return file.location();
    }

    @Override
    public boolean exists() {
        return file.exists();
    }
}
