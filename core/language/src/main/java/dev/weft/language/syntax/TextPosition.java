package dev.weft.language.syntax;

import dev.weft.language.ProgramException;
import io.trino.sql.tree.Node;

/** A place in a program's text, counted from 1. */
public record TextPosition(int line, int column) {
    public ProgramException error(String problem) {
        return new ProgramException(line, column, problem);
    }

    /** Where a node is, given that it was parsed from the text that starts here. */
    public TextPosition of(Node node) {
        return node.getLocation()
                .map(location -> advance(location.getLineNumber(), location.getColumnNumber()))
                .orElse(this);
    }

    TextPosition advance(int innerLine, int innerColumn) {
        return new TextPosition(line + innerLine - 1, innerLine == 1 ? column + innerColumn - 1 : innerColumn);
    }

    @Override
    public String toString() {
        return "line " + line + ":" + column;
    }
}
