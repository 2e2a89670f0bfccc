package dev.weft.language.syntax;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/** Walks over a program's characters. It blanks out what Trino's parser must not see, so that nothing moves. */
final class TextCursor {
    /**
     * The deepest nesting of parentheses, which bounds the stack and the time that a query's parser and binder need.
     */
    private static final int NESTING_MAX = 40;

    private final char[] text;
    private final int[] lineStarts;
    private int offset;

    TextCursor(String program) {
        text = program.toCharArray();
        lineStarts = IntStream.rangeClosed(0, text.length)
                .filter(index -> index == 0 || text[index - 1] == '\n')
                .toArray();
        blankComments(program);
    }

    private void blankComments(String program) {
        int at = 0;
        while (at < text.length) {
            int end;
            if (program.startsWith("--", at)) {
                int newline = program.indexOf('\n', at);
                end = newline < 0 ? text.length : newline;
                blank(at, end);
            } else if (program.startsWith("/*", at)) {
                end = program.indexOf("*/", at + 2) + 2;
                if (end < at + 2) {
                    throw position(at).error("this comment is never closed");
                }
                blank(at, end);
            } else {
                end = afterUnit(at);
            }
            at = end;
        }
    }

    int offset() {
        return offset;
    }

    void moveTo(int target) {
        offset = target;
    }

    TextPosition position(int at) {
        int found = Arrays.binarySearch(lineStarts, at);
        int line = found >= 0 ? found : -found - 2;
        return new TextPosition(line + 1, at - lineStarts[line] + 1);
    }

    /** The position of the next thing that is not white space. */
    TextPosition position() {
        peek();
        return position(offset);
    }

    String slice(int from, int to) {
        return new String(text, from, to - from);
    }

    void blank(int from, int to) {
        for (int at = from; at < to; at++) {
            text[at] = text[at] == '\n' ? '\n' : ' ';
        }
    }

    boolean atEnd() {
        peek();
        return offset == text.length;
    }

    /** Skips white space, and shows the next character, or a space at the end. */
    char peek() {
        while (offset < text.length && Character.isWhitespace(text[offset])) {
            offset++;
        }
        return offset < text.length ? text[offset] : ' ';
    }

    boolean accept(char symbol) {
        boolean found = peek() == symbol;
        offset += found ? 1 : 0;
        return found;
    }

    boolean accept(String keyword) {
        int start = offset;
        if (word().equals(keyword)) {
            return true;
        }
        offset = start;
        return false;
    }

    /** Takes the name that comes next, in lower case. It is empty if something else comes. */
    String word() {
        if (!isLetter(peek())) {
            return "";
        }
        int start = offset;
        while (offset < text.length && (isLetter(text[offset]) || (text[offset] >= '0' && text[offset] <= '9'))) {
            offset++;
        }
        return slice(start, offset).toLowerCase(Locale.ROOT);
    }

    /** Skips one character, or all of a quoted string or name. */
    void skip() {
        offset = afterUnit(offset);
    }

    /** The offset of the parenthesis or bracket that closes the one at the given offset. */
    int closing(int opening) {
        StringBuilder awaited = new StringBuilder();
        for (int at = opening; at < text.length; at = afterUnit(at)) {
            char symbol = text[at];
            if (symbol == '(' || symbol == '[') {
                awaited.append(symbol == '(' ? ')' : ']');
                if (awaited.length() > NESTING_MAX) {
                    throw position(at).error("parentheses are nested more than " + NESTING_MAX + " deep");
                }
            } else if (symbol == ')' || symbol == ']') {
                char expected = awaited.charAt(awaited.length() - 1);
                if (symbol != expected) {
                    throw position(at).error("expected '" + expected + "' but found '" + symbol + "'");
                }
                awaited.setLength(awaited.length() - 1);
                if (awaited.isEmpty()) {
                    return at;
                }
            }
        }
        throw position(opening).error("this '" + text[opening] + "' is never closed");
    }

    private int afterUnit(int at) {
        char quote = text[at];
        if (quote != '\'' && quote != '"') {
            return at + 1;
        }
        for (int end = at + 1; end < text.length; end++) {
            // Trino counts columns in code points, and we count them in chars.
            if (Character.isSurrogate(text[end])) {
                throw position(end).error("this character may appear only in a comment");
            }
            if (text[end] == quote) {
                return end + 1;
            }
        }
        throw position(at).error("this quote is never closed");
    }

    private static boolean isLetter(char symbol) {
        return symbol == '_' || (symbol >= 'a' && symbol <= 'z') || (symbol >= 'A' && symbol <= 'Z');
    }
}
