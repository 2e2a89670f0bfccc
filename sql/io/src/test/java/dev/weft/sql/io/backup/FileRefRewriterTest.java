package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FileRefRewriterTest {
    private static final FileRef OLD = new FileRef(new FileId(1, 2), 3, 4, 5, false);
    private static final FileRef FRESH = new FileRef(new FileId(6, 7), 8, 4, 5, false);

    @Test
    void referencesAreReplacedAtAnyDepthButNotInAUsersText() {
        var rewriter = new FileRefRewriter();
        rewriter.add(OLD, FRESH);

        assertThat(rewriter.of(naming(OLD)).json()).isEqualTo(naming(FRESH).json());
    }

    private static Put naming(FileRef file) {
        String json = Json.write(List.of(file, Json.write(List.of(file)), "SELECT '" + OLD + "'"));
        return new Put("key", json, List.of(file.toString()));
    }
}
