package dev.weft.language.syntax;

import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Node;
import java.util.Map;

/**
 * {@code head AS (body)}.
 *
 * @param body a query, or an expression over whole tables
 * @param text the body with spaces in place of comments, of the brackets of references and of the arguments of calls
 * @param start where that text starts
 * @param references by the position of their names
 * @param calls the functions of whole tables that a query reads as tables, by the position of their names
 * @param source the whole definition as it was written, with the comments before it
 * @param comments those comments alone
 */
public record RecursiveDefinition(
        IndexedName head,
        Node body,
        String text,
        TextPosition start,
        Map<TextPosition, IndexedName> references,
        Map<TextPosition, Expression> calls,
        String source,
        String comments) {}
