package dev.weft.language.syntax;

import io.trino.sql.tree.Query;
import java.util.Map;

/**
 * {@code head AS (query)}.
 *
 * @param text the query with spaces in place of comments and of the brackets of references, which is plain SQL
 * @param start where that text starts
 * @param references by the position of their names
 */
public record RecursiveDefinition(
        IndexedName head, Query query, String text, TextPosition start, Map<TextPosition, IndexedName> references) {}
