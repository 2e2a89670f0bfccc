package dev.weft.store.transfer;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Lists of file references in binary, for when there may be millions. */
public final class FileRefs {
    private static final int REF_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + 1;

    private FileRefs() {}

    public static int sizeOf(Collection<FileRef> files) {
        return Integer.BYTES + Math.multiplyExact(REF_BYTES, files.size());
    }

    public static void write(Collection<FileRef> files, ByteBuffer into) {
        into.putInt(files.size());
        for (FileRef file : files) {
            into.putLong(file.id().lease())
                    .putLong(file.id().serial())
                    .putInt(file.group())
                    .putLong(file.size())
                    .putInt(file.checksum())
                    .put((byte) (file.manifest() ? 1 : 0));
        }
    }

    public static List<FileRef> read(ByteBuffer from) {
        List<FileRef> files = new ArrayList<>();
        for (int left = from.getInt(); left > 0; left--) {
            var id = new FileId(from.getLong(), from.getLong());
            files.add(new FileRef(id, from.getInt(), from.getLong(), from.getInt(), from.get() != 0));
        }
        return files;
    }
}
