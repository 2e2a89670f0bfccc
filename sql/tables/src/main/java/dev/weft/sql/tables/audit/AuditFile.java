package dev.weft.sql.tables.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of the audit log: lines of JSON, which one run of one gateway appends and nothing changes. So of two copies the
 * longer is the better.
 *
 * @param name gives the format's version, the stream, the gateway's id, and a random part
 * @param writtenMillis when its gateway last appended to it
 */
record AuditFile(String name, long bytes, long writtenMillis) {
    private static final Pattern NAME = Pattern.compile("v1\\.([a-z_]+)\\.([\\w-]+)\\.[0-9a-f]+\\.jsonl");

    /** The least that a file counts for. Each restart leaves small files, and this bounds how many are kept. */
    private static final long COUNTED_BYTES_MIN = 64 << 10;

    static String nameFor(AuditStream stream, String gateway, long random) {
        return "v1.%s.%s.%x.jsonl".formatted(stream.name().toLowerCase(Locale.ROOT), gateway, random);
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    static String gatewayOf(String name) {
        return Optional.of(NAME.matcher(name))
                .filter(Matcher::matches)
                .orElseThrow()
                .group(2);
    }

    boolean belongsTo(AuditStream stream) {
        return name.startsWith("v1." + stream.name().toLowerCase(Locale.ROOT) + ".");
    }

    /** Of each stream, the most recently written files that fit in its size. */
    static List<AuditFile> toKeep(Collection<AuditFile> files) {
        List<AuditFile> newestFirst = files.stream()
                .sorted(Comparator.comparingLong(AuditFile::writtenMillis)
                        .thenComparing(AuditFile::name)
                        .reversed())
                .toList();
        List<AuditFile> kept = new ArrayList<>();
        for (AuditStream stream : AuditStream.values()) {
            long room = stream.keptBytes;
            for (AuditFile file : newestFirst) {
                if (file.belongsTo(stream)) {
                    room -= Math.max(file.bytes, COUNTED_BYTES_MIN);
                    if (room >= 0) {
                        kept.add(file);
                    }
                }
            }
        }
        return kept;
    }
}
