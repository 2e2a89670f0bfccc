package dev.weft.sql.io.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.backup.FileSet;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts new file references in the place of old ones. A reference holds its file's lease and copy group, which mean
 * nothing in another cluster. It is spelt alike wherever it stands, even in JSON within JSON, and has 96 random bits; so
 * it can be replaced as text, with no knowledge of the record around it.
 */
public final class FileRefRewriter {
    /** The fields of a table's definition whose texts its user chooses. Their quotes may be escaped to any depth. */
    private static final String CHOSEN =
            "\"(name|comment|field)\\\\*\":\\\\*\"[fm]-|\"(partitionedBy|bucketedBy)\\\\*\":\\[[^\\]]*";

    /** Our own references are whole strings of JSON, and never a map's key. */
    private static final String OWN = "(?<=\")(?<own>[fm](-[0-9a-z]{1,13}){5})(?=\\\\*\"(?!:))";

    private static final Pattern REFERENCE = Pattern.compile(CHOSEN + "|" + OWN);

    private final FileSet originals = new FileSet();

    /** Each at the position of its original. */
    private final FileSet copies = new FileSet();

    public synchronized void add(FileRef old, FileRef fresh) {
        if (originals.add(old)) {
            checkState(copies.add(fresh), "two files have the new name %s", fresh);
        }
    }

    public synchronized boolean has(FileRef old) {
        return originals.contains(old);
    }

    synchronized int size() {
        return originals.size();
    }

    /** Rewrites a manifest, whose children must all have their new references already. */
    public Manifest of(Manifest manifest) {
        return new Manifest(
                manifest.children().stream()
                        .map(child -> FileRef.parse(required(child.toString())))
                        .toList(),
                within(manifest.payload()),
                manifest.excerpts());
    }

    /**
     * Rewrites the references in a manifest's payload. Reading it as Latin-1 leaves every other byte of a binary
     * payload as it is.
     */
    private byte[] within(byte[] payload) {
        return Json.isPacked(payload)
                ? Json.pack(new RawValue(
                        replaced(Json.unpack(payload, JsonNode.class).toString())))
                : replaced(new String(payload, ISO_8859_1)).getBytes(ISO_8859_1);
    }

    /** A record that keeps no file alive, such as a view or a comment, holds no reference either. */
    Put of(Put record) {
        return new Put(
                record.key(),
                record.roots().isEmpty() ? record.json() : replaced(record.json()),
                record.roots().stream().map(this::required).toList());
    }

    private String required(String old) {
        return newName(old).orElseThrow(() -> new ClusterException("The backup lacks file " + old));
    }

    private synchronized Optional<String> newName(String old) {
        try {
            int position = originals.positionOf(FileRef.parse(old));
            return position < 0 || !originals.get(position).toString().equals(old)
                    ? Optional.empty()
                    : Optional.of(copies.get(position).toString());
        } catch (IllegalArgumentException _) {
            // The text only looks like a reference.
            return Optional.empty();
        }
    }

    private String replaced(String text) {
        return REFERENCE
                .matcher(text)
                .replaceAll(found -> Optional.ofNullable(found.group("own"))
                        .flatMap(this::newName)
                        .orElseGet(() -> Matcher.quoteReplacement(found.group())));
    }
}
